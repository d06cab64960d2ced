//! Builds pieces of a query, and refusals.

use std::fmt::Display;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, Ident, LimitClause, Offset, OffsetRows, Query, SetExpr, TableFactor, Value,
    visit_relations,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Span;

use super::Result;
use crate::rewrite::WRITTEN;
use crate::statement::normalized;
use crate::{Error, Place};

/// `what` goes on with another spelling.
pub fn refuse(span: Span, what: impl Display) -> Error {
    Error::invalid(format!("there is no {what}"), Place::of(span))
}

/// Refuses the first clause that is there.
pub fn refuse_any<const N: usize>(span: impl FnOnce() -> Span, clauses: [(bool, &str); N]) -> Result {
    clauses.iter().find(|(is_there, _)| *is_there).map_or(Ok(()), |(_, what)| Err(refuse(span(), what)))
}

pub fn quoted(name: &str, span: Span) -> Ident {
    Ident::with_quote_and_span('"', span, name)
}

pub fn name(name: &str) -> Ident {
    quoted(name, Span::empty())
}

pub fn number(value: impl Display) -> Expr {
    Expr::value(Value::Number(value.to_string(), false))
}

pub fn text(value: impl Display) -> Expr {
    Expr::value(Value::SingleQuotedString(value.to_string()))
}

pub fn take(expr: &mut Expr) -> Expr {
    std::mem::replace(expr, Expr::value(Value::Null))
}

pub fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }
}

/// Joins one part or more. The result is shallow, however many there are.
pub fn joined(op: &BinaryOperator, mut parts: Vec<Expr>) -> Expr {
    if parts.len() == 1 {
        return parts.remove(0);
    }
    let right = parts.split_off(parts.len() / 2);
    binary(joined(op, parts), op.clone(), joined(op, right))
}

pub fn call(function: &str, args: Vec<Expr>) -> Expr {
    let args = args.into_iter().map(|arg| FunctionArg::Unnamed(FunctionArgExpr::Expr(arg))).collect();
    Expr::Function(Function {
        name: name(function).into(),
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args: FunctionArguments::List(FunctionArgumentList {
            duplicate_treatment: None,
            args,
            clauses: vec![],
        }),
        within_group: Vec::new(),
        filter: None,
        null_treatment: None,
        over: None,
    })
}

/// DataFusion names an expression without its casts, parentheses and subqueries, and would take `sum(x)` and
/// `sum(x::double)` for one column. This puts a cast's type, or else `tag`, into the name.
pub fn written(expr: Expr, tag: impl Display) -> Expr {
    call(WRITTEN, vec![expr, text(tag)])
}

pub fn cast(expr: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(expr), data_type, format: None }
}

pub fn limit(limit: Option<Expr>, offset: Option<Expr>) -> LimitClause {
    let offset = offset.map(|value| Offset { value, rows: OffsetRows::None });
    LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() }
}

pub fn query_of(body: SetExpr) -> Box<Query> {
    Box::new(Query {
        with: None,
        body: Box::new(body),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    })
}

/// Puts a column of `true` before the query's own.
pub fn begin_with_true(query: &mut Box<Query>) {
    let parser = Parser::new(&GenericDialect).try_with_sql("SELECT true, * FROM (SELECT 1)");
    let around = parser.and_then(|mut parser| parser.parse_query()).expect("it is a query");
    let inner = std::mem::replace(query, around);
    if let SetExpr::Select(select) = &mut *query.body
        && let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation
    {
        *subquery = inner;
    }
}

pub fn reads(rows: &SetExpr, table: &str) -> bool {
    let search = visit_relations(rows, |name| match name.0.last().and_then(|part| part.as_ident()) {
        Some(name) if normalized(name) == table => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

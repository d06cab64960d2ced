//! The expressions that a query may have.

use datafusion::sql::sqlparser::ast::{
    AccessExpr, Array, ArrayElemTypeDef, BinaryOperator, CaseWhen, CeilFloorKind, DataType, DateTimeField,
    DictionaryField, ExactNumberInfo, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Interval, Query,
    Spanned, Subscript, TypedString, UnaryOperator, Value,
};

use super::from::word_of;
use super::literals;
use super::scope::Clause;
use super::syntax::{begin_with_true, binary, call, joined, refuse, take, text, written};
use super::{Binder, Result};
use crate::{Error, Place};

/// Each gives one of the values of its first argument.
const PICKING: [&str; 7] = ["any_value", "first_value", "lag", "last_value", "lead", "max", "min"];

impl Binder<'_> {
    pub(super) fn expr(&mut self, expr: &mut Expr, clause: Clause) -> Result {
        if clause == Clause::Results && self.is_hidden_key(expr) {
            return self.expr(expr, Clause::Rows);
        }
        if let Some(spelled_out) = compare_rows(expr)? {
            *expr = spelled_out;
        }
        let mut all = |parts: Vec<&mut Expr>| parts.into_iter().try_for_each(|part| self.expr(part, clause));
        match expr {
            Expr::Identifier(word) => *expr = self.resolve(std::slice::from_ref(word), clause)?,
            Expr::CompoundIdentifier(words) => *expr = self.resolve(words, clause)?,
            Expr::Nested(inner) => {
                *expr = take(inner);
                self.expr(expr, clause)?;
            }
            Expr::Value(_) => literals::check(expr)?,
            Expr::TypedString(TypedString { data_type, value, uses_odbc_syntax: _ }) => {
                check_type(data_type).map_err(|what| refuse(value.span, what))?
            }
            Expr::Interval(Interval { value, .. }) if is_constant(value) => {}
            Expr::IsFalse(value)
            | Expr::IsNotFalse(value)
            | Expr::IsTrue(value)
            | Expr::IsNotTrue(value)
            | Expr::IsNull(value)
            | Expr::IsNotNull(value)
            | Expr::IsUnknown(value)
            | Expr::IsNotUnknown(value)
            | Expr::Extract { field: _, syntax: _, expr: value }
            | Expr::Ceil { expr: value, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) }
            | Expr::Floor { expr: value, field: CeilFloorKind::DateTimeField(DateTimeField::NoDateTime) } => {
                all(vec![value])?
            }
            Expr::UnaryOp { op: UnaryOperator::Not | UnaryOperator::Minus | UnaryOperator::Plus, expr } => {
                all(vec![expr])?;
                parenthesize(expr);
            }
            Expr::BinaryOp { left, op, right } => {
                check_operator(op).map_err(|what| refuse(left.span(), what))?;
                match is_comparison(op) {
                    true => self.compared(left, [&mut **right], op, clause)?,
                    false => all(vec![left, right])?,
                }
                if !matches!(&**left, Expr::BinaryOp { op: inner, .. } if inner == op) {
                    parenthesize(left);
                }
                parenthesize(right);
            }
            Expr::IsDistinctFrom(left, right) | Expr::IsNotDistinctFrom(left, right) => {
                self.compared(left, [&mut **right], &BinaryOperator::Eq, clause)?
            }
            Expr::InList { expr, list, negated: _ } => {
                self.compared(expr, list, &BinaryOperator::Eq, clause)?
            }
            Expr::Between { expr, negated: _, low, high } => {
                self.compared(expr, [&mut **low, &mut **high], &BinaryOperator::Lt, clause)?
            }
            Expr::Like { negated: _, any: false, expr, pattern, escape_char: _ }
            | Expr::ILike { negated: _, any: false, expr, pattern, escape_char: _ }
            | Expr::SimilarTo { negated: _, expr, pattern, escape_char: None }
            | Expr::Position { expr, r#in: pattern } => all(vec![expr, pattern])?,
            Expr::AtTimeZone { timestamp, time_zone } => {
                all(vec![timestamp, time_zone])?;
                parenthesize(timestamp);
            }
            Expr::Substring { expr, substring_from, substring_for, special: _, shorthand: _ } => all([expr]
                .into_iter()
                .chain(substring_from)
                .chain(substring_for)
                .map(|it| &mut **it)
                .collect())?,
            Expr::Trim { trim_where: _, trim_what, expr, trim_characters } => {
                let parts = [expr].into_iter().chain(trim_what).map(|it| &mut **it);
                all(parts.chain(trim_characters.iter_mut().flatten()).collect())?
            }
            Expr::Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                all([expr, overlay_what, overlay_from]
                    .into_iter()
                    .chain(overlay_for)
                    .map(|it| &mut **it)
                    .collect())?
            }
            Expr::Case { case_token: _, end_token: _, operand, conditions, else_result } => {
                let (tests, results): (Vec<_>, Vec<_>) =
                    conditions.iter_mut().map(|CaseWhen { condition, result }| (condition, result)).unzip();
                all(results.into_iter().chain(else_result.as_deref_mut()).collect())?;
                match operand {
                    Some(operand) => self.compared(operand, tests, &BinaryOperator::Eq, clause)?,
                    None => all(tests)?,
                }
            }
            Expr::Cast { kind: _, expr: value, data_type, format: None } => {
                check_type(data_type).map_err(|what| refuse(value.span(), what))?;
                all(vec![value])?;
                literals::make_exact(value);
                *expr = written(take(expr), "");
            }
            Expr::Tuple(parts) => {
                all(parts.iter_mut().collect())?;
                *expr = call("struct", std::mem::take(parts));
            }
            Expr::Struct { values, fields } if fields.is_empty() => {
                let field = |value: &Expr| match value.clone() {
                    Expr::Named { expr, name } => Some(DictionaryField { key: name, value: expr }),
                    _ => None,
                };
                let fields = values.iter().map(field).collect::<Option<_>>();
                *expr = fields.map_or(Expr::Tuple(std::mem::take(values)), Expr::Dictionary);
                self.expr(expr, clause)?;
            }
            Expr::Dictionary(fields) => {
                let fields = std::mem::take(fields).into_iter();
                let parts = fields.flat_map(|DictionaryField { key, value }| [text(key.value), *value]);
                *expr = call("named_struct", parts.collect());
                self.expr(expr, clause)?;
            }
            Expr::Array(Array { elem, named: _ }) => {
                all(elem.iter_mut().collect())?;
                *expr = call("make_array", std::mem::take(elem));
            }
            Expr::CompoundFieldAccess { root, access_chain } => {
                // In `t.list[1]`, the parser takes `list` for a field of `t`.
                if let (Expr::Identifier(table), [AccessExpr::Dot(Expr::Identifier(column)), ..]) =
                    (&**root, &access_chain[..])
                {
                    **root = Expr::CompoundIdentifier(vec![table.clone(), column.clone()]);
                    access_chain.remove(0);
                }
                let mut parts = vec![&mut **root];
                for access in access_chain {
                    match access {
                        AccessExpr::Subscript(Subscript::Index { index }) => parts.push(index),
                        AccessExpr::Subscript(Subscript::Slice {
                            lower_bound,
                            upper_bound,
                            stride: None,
                        }) => parts.extend(lower_bound.iter_mut().chain(upper_bound)),
                        _ => {
                            return Err(refuse(
                                access.span(),
                                "such step. Use list[1], list[1:2] or value['field']",
                            ));
                        }
                    }
                }
                all(parts)?;
                // DataFusion would make another aggregate of `array_agg(…)[1]`.
                **root = written(take(root), "");
            }
            Expr::Function(_) => self.call(expr, clause)?,
            Expr::Subquery(query) => self.subquery(query)?,
            Expr::Exists { subquery, negated: _ } => {
                self.subquery(subquery)?;
                *expr = written(take(expr), self.bound.names.number());
            }
            Expr::InSubquery { expr: value, subquery, negated: _ } => {
                if let Expr::Tuple(row) = &mut **value {
                    all(row.iter_mut().collect())?;
                    // DataFusion wants a row to begin with a column or a constant.
                    if !matches!(row.first(), Some(Expr::CompoundIdentifier(_))) {
                        row.insert(0, Expr::value(Value::Boolean(true)));
                        begin_with_true(subquery);
                    }
                } else {
                    all(vec![value])?;
                    literals::make_exact(value);
                }
                self.subquery(subquery)?;
                *expr = written(take(expr), self.bound.names.number());
            }
            Expr::AnyOp { left, compare_op, right, is_some: _ } | Expr::AllOp { left, compare_op, right }
                if is_comparison(compare_op) =>
            {
                all(vec![left, right])?;
                // DataFusion's `= ANY` of a list is false where it should be null.
                if let Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } = expr
                    && !matches!(**right, Expr::Subquery(_))
                {
                    let none = Expr::AllOp {
                        left: left.clone(),
                        compare_op: BinaryOperator::NotEq,
                        right: right.clone(),
                    };
                    *expr = Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(none) };
                }
                *expr = written(take(expr), self.bound.names.number());
            }
            Expr::RLike { .. } => return Err(refuse(expr.span(), "RLIKE or REGEXP. Use ~")),
            Expr::Collate { .. } => return Err(refuse(expr.span(), "COLLATE. Use lower(…)")),
            Expr::Convert { .. } => return Err(refuse(expr.span(), "CONVERT. Use CAST")),
            Expr::JsonAccess { .. } => return Err(refuse(expr.span(), "such path. Use body->>'field'")),
            _ => {
                let what =
                    format!("expression such as {expr:.60}. The guide to SQL lists those that there are");
                return Err(refuse(expr.span(), what));
            }
        }
        Ok(())
    }

    fn subquery(&mut self, query: &mut Query) -> Result {
        self.subqueries += 1;
        let outcome = self.query(query).map(drop);
        self.subqueries -= 1;
        outcome
    }

    fn compared<'a>(
        &mut self,
        value: &mut Expr,
        others: impl IntoIterator<Item = &'a mut Expr>,
        op: &BinaryOperator,
        clause: Clause,
    ) -> Result {
        self.expr(value, clause)?;
        literals::make_exact(value);
        for other in others {
            self.expr(other, clause)?;
            literals::make_exact(other);
            for (kind, text) in [(&*value, &*other), (other, value)] {
                if let (BinaryOperator::Eq | BinaryOperator::NotEq, Expr::Value(text)) = (op, text)
                    && let Value::SingleQuotedString(text) = &text.value
                    && self.is_kind(kind)
                {
                    self.bound.kinds.insert(text.clone());
                }
            }
        }
        Ok(())
    }

    pub(super) fn is_kind(&self, expr: &Expr) -> bool {
        match expr {
            Expr::CompoundIdentifier(_) => self.kind_columns.contains(expr),
            Expr::Function(call) if PICKING.contains(&&*word_of(&call.name)) => {
                let FunctionArguments::List(list) = &call.args else { return false };
                // A third argument is a default, which may be any text.
                matches!(&list.args[..], [FunctionArg::Unnamed(FunctionArgExpr::Expr(first)), rest @ ..]
                    if rest.len() < 2 && self.is_kind(first))
            }
            _ => false,
        }
    }

    /// In `SELECT n / 2 AS n … GROUP BY n / 2 HAVING n / 2 > 1`, the last `n` is the column and not the output.
    fn is_hidden_key(&mut self, expr: &Expr) -> bool {
        let scope = self.scope();
        let hides = |column: &super::Column| {
            scope.outputs.iter().any(|(field, value)| column.is_named(&field.name) && *value != column.expr)
        };
        let has_computed_key =
            scope.keys.iter().flatten().any(|key| !matches!(key, Expr::CompoundIdentifier(_)));
        if !has_computed_key || !scope.columns.iter().any(hides) {
            return false;
        }
        let mut of_rows = expr.clone();
        self.expr(&mut of_rows, Clause::Rows).is_ok() && self.scope().keeps(&of_rows)
    }
}

fn is_constant(value: &Expr) -> bool {
    match value {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => is_constant(expr),
        value => matches!(value, Expr::Value(_)),
    }
}

fn parenthesize(operand: &mut Expr) {
    if matches!(operand, Expr::BinaryOp { .. }) {
        *operand = written(take(operand), "");
    }
}

fn is_comparison(op: &BinaryOperator) -> bool {
    use BinaryOperator::*;
    matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq)
}

fn check_operator(op: &BinaryOperator) -> std::result::Result<(), String> {
    use BinaryOperator::*;
    match op {
        _ if is_comparison(op) => Ok(()),
        And | Or | Spaceship | Plus | Minus | Multiply | Divide | Modulo | StringConcat | Arrow
        | LongArrow => Ok(()),
        BitwiseAnd | BitwiseOr | Xor | PGBitwiseShiftLeft | PGBitwiseShiftRight | AtArrow | ArrowAt => Ok(()),
        PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch => Ok(()),
        PGLikeMatch | PGILikeMatch | PGNotLikeMatch | PGNotILikeMatch => Ok(()),
        BitwiseXor => Err("^, which has two meanings. Use power(a, b), or (a) XOR (b) for bits".into()),
        DuckIntegerDivide | MyIntegerDivide => {
            Err(format!("{op}. Use /, which drops the fraction of whole numbers"))
        }
        HashArrow | HashLongArrow => Err(format!("{op}. Use body->'a'->>'b'")),
        _ => Err(format!("operator {op}. The guide to SQL lists those that there are")),
    }
}

fn check_type(of: &DataType) -> std::result::Result<(), String> {
    use DataType::*;
    use ExactNumberInfo::{Precision, PrecisionAndScale};
    match of {
        Boolean | Bool | TinyInt(_) | SmallInt(_) | Int(_) | Integer(_) | BigInt(_) | Int2(_) | Int4(_)
        | Int8(_) => {}
        TinyIntUnsigned(_) | SmallIntUnsigned(_) | IntUnsigned(_) | IntegerUnsigned(_)
        | BigIntUnsigned(_) => {}
        Real
        | Float4
        | Float8
        | DoublePrecision
        | Float(ExactNumberInfo::None)
        | Double(ExactNumberInfo::None) => {}
        Decimal(digits) | Numeric(digits)
            if !matches!(digits, Precision(39..) | PrecisionAndScale(39.., _)) => {}
        Text | Varchar(None) | String(None) | Char(None) | Bytea => {}
        Date | Time(None, _) | Timestamp(..) | Interval { fields: None, precision: None } => {}
        Array(ArrayElemTypeDef::SquareBracket(item, None)) => check_type(item)?,
        Varchar(_) | Char(_) | String(_) => {
            return Err(format!("type {of}. Use text, and left(…) to cut it"));
        }
        JSON | JSONB => return Err("type JSON. Leave the cast out, since -> and ->> take text".into()),
        _ => {
            return Err(format!("type {of}. Use bigint, double, decimal(38, 0), text, boolean or timestamp"));
        }
    }
    Ok(())
}

/// Spells out a comparison of rows, such as `(depth, seq) < (3, 1)`. DataFusion's would take null for a value.
/// `= ANY([…])` becomes `IN (…)`, which compares ids with numbers.
fn compare_rows(expr: &Expr) -> Result<Option<Expr>> {
    use BinaryOperator::*;
    let compare = |left: &[Expr], op: &BinaryOperator, right: &Expr| {
        let right = match right {
            Expr::Tuple(right) if right.len() == left.len() && !left.is_empty() => right,
            _ => {
                let message = format!("a row of {} values must be compared with another", left.len());
                return Err(Error::invalid(message, Place::of(expr.span())));
            }
        };
        let pair = |at: usize, op: &BinaryOperator| binary(left[at].clone(), op.clone(), right[at].clone());
        let strictly = match op {
            Eq => return Ok(joined(&And, (0..left.len()).map(|at| pair(at, op)).collect())),
            NotEq => return Ok(joined(&Or, (0..left.len()).map(|at| pair(at, op)).collect())),
            Lt | LtEq => Lt,
            _ => Gt,
        };
        let last = left.len() - 1;
        let or_later = |rest, at| binary(pair(at, &strictly), Or, binary(pair(at, &Eq), And, rest));
        Ok((0..last).rev().fold(pair(last, op), or_later))
    };
    match expr {
        Expr::BinaryOp { left, op, right } if is_comparison(op) && matches!(**right, Expr::Tuple(_)) => {
            let Expr::Tuple(left) = &**left else { return Ok(None) };
            compare(left, op, right).map(Some)
        }
        Expr::AnyOp { left, compare_op: Eq, right, .. } => Ok(match &**right {
            Expr::Array(list) if !list.elem.is_empty() => {
                Some(Expr::InList { expr: left.clone(), list: list.elem.clone(), negated: false })
            }
            _ => None,
        }),
        Expr::InList { expr, list, negated } if !list.is_empty() => {
            let Expr::Tuple(left) = &**expr else { return Ok(None) };
            let (op, between) = if *negated { (NotEq, And) } else { (Eq, Or) };
            Ok(Some(joined(&between, list.iter().map(|row| compare(left, &op, row)).collect::<Result<_>>()?)))
        }
        _ => Ok(None),
    }
}

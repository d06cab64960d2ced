//! What a scan can be told about its query, so that it reads less. The filters themselves still run above it.

use std::collections::BTreeSet;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, Like, LogicalPlan, Operator};
use rootline_protocol::NodeId;

use crate::window;

/// Each is looked up by itself.
const MOST_IDS: usize = 10_000;

/// The nodes outside which a filter passes no row.
pub fn ids(filter: &Expr) -> Option<BTreeSet<NodeId>> {
    let among = |column: &Expr, values: &[Expr]| {
        is_column(column, "id").then_some(())?;
        let id = |value: &Expr| match value.as_literal()?.cast_to(&DataType::UInt64) {
            Ok(ScalarValue::UInt64(id)) => id,
            _ => None,
        };
        values.iter().map(id).collect::<Option<Vec<_>>>()
    };
    let of_alternative = |alternative: &Expr| match alternative {
        Expr::InList(list) if !list.negated => among(&list.expr, &list.list),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            among(left, std::slice::from_ref(right))
        }
        _ => None,
    };
    let ids = split_binary(filter, Operator::Or)
        .into_iter()
        .map(of_alternative)
        .collect::<Option<Vec<_>>>()?
        .concat();
    (ids.len() <= MOST_IDS).then(|| ids.into_iter().collect())
}

/// A text that is in the body of every row that a filter passes.
pub fn text(filter: &Expr) -> Option<&str> {
    let (body, text) = match filter {
        Expr::Like(Like { negated: false, case_insensitive: false, escape_char: None, expr, pattern }) => {
            let pattern = literal(pattern).filter(|pattern| !pattern.contains('\\'))?;
            (&**expr, pattern.split(['%', '_']).max_by_key(|plain| plain.len())?)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => (&**left, literal(right)?),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::RegexMatch, right }) => (&**left, words(right)?),
        Expr::ScalarFunction(call) if call.name() == "regexp_like" && call.args.len() == 2 => {
            (&call.args[0], words(&call.args[1])?)
        }
        Expr::ScalarFunction(call) if ["contains", "starts_with", "ends_with"].contains(&call.name()) => {
            (call.args.first()?, literal(call.args.get(1)?)?)
        }
        _ => return None,
    };
    (is_column(body, "body") && !text.is_empty()).then_some(text)
}

/// The least and the greatest time of the rows that a filter passes. `BETWEEN` has become two such filters.
pub fn times(filter: &Expr) -> Option<(i64, i64)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = filter else { return None };
    let (op, bound) = if is_column(left, "time") {
        (*op, right)
    } else {
        (op.swap().filter(|_| is_column(right, "time"))?, left)
    };
    let &ScalarValue::Int64(Some(bound)) = bound.as_literal()? else { return None };
    match op {
        Operator::Eq => Some((bound, bound)),
        Operator::GtEq => Some((bound, i64::MAX)),
        Operator::Gt => Some((bound.saturating_add(1), i64::MAX)),
        Operator::LtEq => Some((i64::MIN, bound)),
        Operator::Lt => Some((i64::MIN, bound.saturating_sub(1))),
        _ => None,
    }
}

/// Whether no answer depends on the values of `seq`, but only on their order within a node. That is so if the column is
/// merely handed up, to where a tree window may find it.
pub fn seq_only_orders(plan: &LogicalPlan) -> Result<bool> {
    let has_seq = |schema: &DFSchema| schema.has_column_with_unqualified_name("seq");
    let mut is_used = has_seq(plan.schema());
    plan.apply_with_subqueries(|plan| {
        let names_seq = |expr: &Expr| expr.column_refs().iter().any(|column| column.name == "seq");
        let (expressions, input_has_seq) =
            (plan.expressions(), plan.inputs().iter().any(|input| has_seq(input.schema())));
        is_used |= plan
            .all_out_ref_exprs()
            .iter()
            .any(|outer| !matches!(outer, Expr::OuterReferenceColumn(_, column) if column.name != "seq"));
        is_used |= match plan {
            LogicalPlan::Projection(_) => {
                expressions.iter().any(|expr| names_seq(expr) && !is_column(expr, "seq"))
            }
            LogicalPlan::Window(_) => {
                expressions.into_iter().any(|expr| names_seq(&window::without_seq(expr)))
            }
            LogicalPlan::Filter(_)
            | LogicalPlan::Aggregate(_)
            | LogicalPlan::Sort(_)
            | LogicalPlan::Join(_)
            | LogicalPlan::Limit(_)
            | LogicalPlan::Unnest(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::TableScan(_) => expressions.iter().any(names_seq),
            // Such as a union, DISTINCT or a subquery's result, which take all their columns without naming them.
            _ => input_has_seq || has_seq(plan.schema()),
        };
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(!is_used)
}

fn is_column(expr: &Expr, name: &str) -> bool {
    expr.try_as_col().is_some_and(|column| column.name == name)
}

/// A regular expression that matches only itself, apart from its anchors.
fn words(pattern: &Expr) -> Option<&str> {
    let words = literal(pattern)?.trim_start_matches('^').trim_end_matches('$');
    words.chars().all(|it| it.is_alphanumeric() || " _-:=,/\"'".contains(it)).then_some(words)
}

fn literal(expr: &Expr) -> Option<&str> {
    expr.as_literal()?.try_as_str()?
}

//! Where a float meets a whole number or a decimal. DataFusion would round the one, or cut the other to 15 places.
//!
//! | they are | so |
//! |---|---|
//! | compared | their [`places`](super::places) are compared, which is exact and never fails |
//! | values of one column or list | all become floats, and [`casts`](super::casts) fails if that changes one |

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::compute::kernels::cast_utils::parse_decimal;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, FieldRef};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRewriter};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Subquery, cast, lit};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

use super::numbers::EXACT_IN_A_FLOAT;
use super::places::place_of;
use super::written::as_written;
use super::{columns, named_as, project, rewrite_node};

/// Each gives one of its arguments, or a list of them.
const CHOOSING: [&str; 5] = ["coalesce", "greatest", "least", "make_array", "nullif"];

/// An expression's type is known only once its parts are settled. So this and DataFusion take turns, from the inside out.
pub fn settle_types(plan: LogicalPlan) -> Result<LogicalPlan> {
    settle(plan, &mut HashMap::new()).data()
}

/// A subquery comes after the tables around it, since it must know the `settled` types of their columns.
fn settle(plan: LogicalPlan, settled: &mut HashMap<Column, FieldRef>) -> Result<Transformed<LogicalPlan>> {
    let plan = plan.map_children(|input| settle(input, settled))?.data;
    let plan = plan.map_subqueries(|subquery| settle(subquery, settled))?.data;
    let schema = merge_schema(&plan.inputs());
    let mut theirs = TypeCoercionRewriter::new(&schema);
    let plan = rewrite_node(plan, |mut expr, schema| {
        if let Expr::OuterReferenceColumn(field, column) = &mut expr
            && let Some(now) = settled.get(column).filter(|now| now.data_type() != field.data_type())
        {
            *field = now.clone();
        }
        Ok(Transformed::yes(theirs.f_up(in_expr(expr, schema)?)?.data))
    })?;
    let plan = theirs.coerce_plan(in_node(plan.data, &schema)?)?.recompute_schema()?;
    if let LogicalPlan::SubqueryAlias(table) = &plan {
        settled.extend(table.schema.columns().into_iter().zip(table.schema.fields().iter().cloned()));
    }
    Ok(Transformed::yes(plan))
}

fn in_node(mut plan: LogicalPlan, schema: &DFSchema) -> Result<LogicalPlan> {
    match &mut plan {
        // The keys of `EXCEPT` and `INTERSECT`.
        LogicalPlan::Join(join) => {
            join.on.iter_mut().try_for_each(|(left, right)| compare(vec![left, right], schema))?
        }
        LogicalPlan::Union(union) => {
            let has_floats =
                |at| union.inputs.iter().any(|it| item_of(it.schema().field(at).data_type()).is_floating());
            let has_floats = Vec::from_iter((0..union.schema.fields().len()).map(has_floats));
            for input in &mut union.inputs {
                let mut values = columns(input.schema());
                for (value, _) in values.iter_mut().zip(&has_floats).filter(|(_, has_floats)| **has_floats) {
                    decimals_to_floats(value, input.schema())?;
                }
                give(input, values)?;
            }
        }
        _ => {}
    }
    Ok(plan)
}

fn in_expr(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    match &mut expr {
        Expr::BinaryExpr(it) if it.op.negate().is_some() => {
            compare(vec![&mut it.left, &mut it.right], schema)?
        }
        Expr::Between(it) => compare(vec![&mut it.expr, &mut it.low, &mut it.high], schema)?,
        Expr::InList(it) => compare(it.list.iter_mut().chain([&mut *it.expr]).collect(), schema)?,
        Expr::InSubquery(it) => search(&mut it.expr, &mut it.subquery, schema)?,
        Expr::SetComparison(it) => search(&mut it.expr, &mut it.subquery, schema)?,
        Expr::Case(it) => {
            let (tests, results): (Vec<_>, Vec<_>) =
                it.when_then_expr.iter_mut().map(|(test, result)| (&mut **test, &mut **result)).unzip();
            compare(tests.into_iter().chain(it.expr.as_deref_mut()).collect(), schema)?;
            mix(results.into_iter().chain(it.else_expr.as_deref_mut()).collect(), schema)?;
        }
        // They would cast their default themselves, with no check.
        Expr::WindowFunction(call) if ["lag", "lead"].contains(&call.fun.name()) => {
            if let [value, _, default] = &mut call.params.args[..]
                && let of = value.get_type(schema)?
                && !of.is_integer()
                && are_mixed(&[of.clone(), default.get_type(schema)?])
            {
                *default = cast(std::mem::take(default), of);
            }
        }
        Expr::ScalarFunction(call) => {
            let name = call.func.name();
            if name == "nvl2" || name.starts_with("array_") || CHOOSING.contains(&name) {
                mix(call.args.iter_mut().skip((name == "nvl2").into()).collect(), schema)?;
            }
            // DataFusion would round it at once, and leave no cast to be checked.
            let is_large = |whole: i128| whole.abs() > 1 << f32::MANTISSA_DIGITS;
            for arg in call.args.iter_mut().filter(|arg| as_whole(arg).is_some_and(is_large)) {
                *arg = cast(arg.clone(), arg.get_type(schema)?);
            }
        }
        _ => {}
    }
    Ok(expr)
}

fn compare(mut sides: Vec<&mut Expr>, schema: &DFSchema) -> Result<()> {
    sides.retain(|side| !side.get_type(schema).is_ok_and(|of| of.is_null()));
    let types = sides.iter().map(|side| side.get_type(schema)).collect::<Result<Vec<_>>>()?;
    if !types.iter().all(DataType::is_numeric) {
        return mix(sides, schema);
    }
    if !are_mixed(&types) {
        return Ok(());
    }
    let constants = Vec::from_iter(sides.iter().map(|side| as_float(side)));
    let others = types.iter().zip(&constants).filter(|(_, constant)| constant.is_none());
    let are_floats_enough = match Vec::from_iter(others.map(|(of, _)| of))[..] {
        // No whole number is rounded past a small one.
        [of] if of.is_integer() => constants.iter().flatten().all(|it| it.abs() < EXACT_IN_A_FLOAT),
        ref others => others.iter().all(|of| of.is_floating()),
    };
    for (side, constant) in sides.into_iter().zip(constants) {
        *side = match constant {
            _ if !are_floats_enough => place_of(std::mem::take(side)),
            Some(float) => lit(float),
            None => as_written(cast(std::mem::take(side), DataType::Float64)),
        };
    }
    Ok(())
}

/// Compares a value, or a row, with those of a subquery.
fn search(value: &mut Expr, rows: &mut Subquery, schema: &DFSchema) -> Result<()> {
    let mut found = columns(rows.subquery.schema());
    let values = match value {
        Expr::ScalarFunction(row) if found.len() > 1 => &mut row.args[..],
        value => std::slice::from_mut(value),
    };
    for (value, column) in values.iter_mut().zip(&mut found) {
        if are_mixed(&[value.get_type(schema)?, column.get_type(rows.subquery.schema())?]) {
            (*value, *column) = (place_of(std::mem::take(value)), place_of(std::mem::take(column)));
        }
    }
    give(&mut rows.subquery, found)
}

fn are_mixed(types: &[DataType]) -> bool {
    let floats = types.iter().filter(|of| of.is_floating()).count();
    types.iter().all(DataType::is_numeric) && (1..types.len()).contains(&floats)
}

/// A number that is written out as a float, or that one holds.
fn as_float(number: &Expr) -> Option<f64> {
    match number {
        Expr::Literal(ScalarValue::Float64(float), _) => *float,
        Expr::Negative(number) => as_float(number).map(|float| -float),
        // The binder has made a decimal of one such as `1e23`, in case that it is compared with a whole number.
        Expr::Cast(it) if it.field.data_type().is_decimal() => {
            let digits = it.expr.as_literal()?.try_as_str()??;
            digits.parse().ok().filter(|&float| float >= EXACT_IN_A_FLOAT && digits.parse::<u128>().is_err())
        }
        _ => as_whole(number).filter(|&whole| whole as f64 as i128 == whole).map(|whole| whole as f64),
    }
}

fn as_whole(number: &Expr) -> Option<i128> {
    number.as_literal().filter(|it| it.data_type().is_integer())?.to_string().parse().ok()
}

fn mix(values: Vec<&mut Expr>, schema: &DFSchema) -> Result<()> {
    let types = values.iter().map(|value| value.get_type(schema)).collect::<Result<Vec<_>>>()?;
    let (floats, others): (Vec<_>, Vec<_>) =
        values.into_iter().zip(&types).partition(|(_, of)| item_of(of).is_floating());
    if !others.iter().any(|(_, of)| item_of(of).is_decimal()) {
        return Ok(());
    }
    match floats.iter().map(|(float, _)| as_decimal(float)).collect::<Option<Vec<_>>>() {
        // As in `coalesce(price, 0.0)`.
        Some(decimals) => floats.into_iter().zip(decimals).for_each(|((float, _), decimal)| *float = decimal),
        None => others.into_iter().try_for_each(|(value, _)| decimals_to_floats(value, schema))?,
    }
    Ok(())
}

/// A float that is written out, if the decimal that DataFusion would choose holds it.
pub fn as_decimal(float: &Expr) -> Option<Expr> {
    const DIGITS: u8 = 30;
    const PLACES: i8 = 15;
    let Expr::Literal(ScalarValue::Float64(Some(float)), _) = float else { return None };
    let digits = float.to_string();
    let scaled = parse_decimal::<Decimal128Type>(&digits, DIGITS, PLACES).ok()?;
    let fits = digits.split_once('.').is_none_or(|(_, fraction)| fraction.len() <= PLACES as usize);
    fits.then(|| lit(ScalarValue::Decimal128(Some(scaled), DIGITS, PLACES)))
}

fn decimals_to_floats(value: &mut Expr, schema: &DFSchema) -> Result<()> {
    fn of_floats(of: &DataType) -> DataType {
        match of {
            DataType::List(item) => DataType::new_list(of_floats(item.data_type()), true),
            _ => DataType::Float64,
        }
    }
    let of = value.get_type(schema)?;
    if item_of(&of).is_decimal() {
        *value = cast(std::mem::take(value), of_floats(&of));
    }
    Ok(())
}

/// The type itself, if it is no list.
pub fn item_of(of: &DataType) -> &DataType {
    if let DataType::List(item) = of { item_of(item.data_type()) } else { of }
}

/// Lets the rows have these values in place of their columns.
fn give(rows: &mut Arc<LogicalPlan>, values: Vec<Expr>) -> Result<()> {
    if values != columns(rows.schema()) {
        *rows = Arc::new(project(rows.clone(), named_as(values, rows.schema()))?);
    }
    Ok(())
}

//! All that happens to a plan between DataFusion's planner and its operators.
//!
//! [`analyze`] makes a plan mean what SQL says. The rules of [`session`] then make it fast. They are a short list, and
//! the test against DuckDB has queries for each.

mod casts;
mod constants;
mod fractions;
mod frames;
mod function;
mod guards;
mod mixed;
mod nan;
mod numbers;
mod orders;
mod places;
mod sets;
mod subqueries;
mod written;
mod zeros;

use std::sync::Arc;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::execution::{SessionStateBuilder, SessionStateDefaults};
use datafusion::functions::core::coalesce;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, ScalarUDF};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;
use datafusion::optimizer::common_subexpr_eliminate::CommonSubexprEliminate;
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::eliminate_filter::EliminateFilter;
use datafusion::optimizer::eliminate_limit::EliminateLimit;
use datafusion::optimizer::eliminate_outer_join::EliminateOuterJoin;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::optimize_unions::OptimizeUnions;
use datafusion::optimizer::push_down_limit::PushDownLimit;
use datafusion::optimizer::replace_distinct_aggregate::ReplaceDistinctWithAggregate;
use datafusion::physical_optimizer::ensure_coop::EnsureCooperative;
use datafusion::physical_optimizer::ensure_requirements::EnsureRequirements;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::limit_pushdown::LimitPushdown;
use datafusion::physical_optimizer::output_requirements::OutputRequirements;
use datafusion::prelude::SessionConfig;

use self::guards::{ExtractKeys, ForgetKeys, KeylessTables, PushFilters};
pub use self::numbers::{EXACT_IN_A_FLOAT, exactly};
pub use self::sets::IS_NEW;
pub use self::written::WRITTEN;
pub use self::zeros::with_one_zero;
use crate::bind::Bound;
use crate::window;

pub fn analyze(plan: LogicalPlan, bound: &mut Bound, options: &ConfigOptions) -> Result<LogicalPlan> {
    let coerce = |plan| TypeCoercion::new().analyze(plan, options);
    guards::refuse_spread_structs(&plan)?;
    let plan = ResolveGroupingFunction::new().analyze(guards::group_once(plan)?, options)?;
    let plan = written::unwrap(plan)?;
    let decimals = fractions::Decimals::of(&plan)?;
    let plan = mixed::settle_types(fractions::make_room(plan, &decimals)?)?;
    let plan = coerce(numbers::sign_differences(plan)?)?;
    let plan = window::replace_marked(plan, &bound.windows.calls)?;
    let plan = frames::add_without_subtracting(numbers::check_arithmetic(plan, &decimals)?)?;
    let plan = sets::count_copies(plan, &mut bound.names)?;
    let plan = coerce(subqueries::into_joins(coerce(plan)?, bound)?)?;
    let plan = nan::make_one(casts::check(plan)?)?;
    let plan = guards::sort_by_columns(zeros::merge_in_keys(plan)?, &mut bound.names)?;
    sets::remember_rows(plan)
}

pub fn session(mut config: SessionConfig) -> SessionStateBuilder {
    let options = config.options_mut();
    // It puts the columns of a group back by their names, of which two may be equal.
    options.optimizer.top_down_join_key_reordering = false;
    // It fails a query whose operator merely allows for nulls that the plan rules out.
    options.execution.skip_physical_aggregate_schema_check = true;
    // So that a LIMIT takes the first rows of a subquery with ORDER BY.
    options.sql_parser.enable_subquery_sort_elimination = false;

    let mut functions = SessionStateDefaults::default_scalar_functions();
    // DataFusion's `nvl` takes an id and a number for floats.
    functions.retain(|function| !["nvl", "coalesce"].contains(&function.name()));
    functions.push(Arc::new(ScalarUDF::clone(&coalesce()).with_aliases(["nvl", "ifnull"])));
    functions.push(written::function());

    SessionStateBuilder::new()
        .with_config(config)
        .with_scalar_functions(functions)
        .with_relation_planners(vec![Arc::new(KeylessTables::default())])
        .with_analyzer_rules(Vec::new())
        .with_optimizer_rules(vec![
            Arc::new(OptimizeUnions::new()),
            Arc::new(constants::Fold),
            Arc::new(ForgetKeys),
            Arc::new(ReplaceDistinctWithAggregate::new()),
            Arc::new(ExtractKeys),
            Arc::new(EliminateFilter::new()),
            Arc::new(EliminateCrossJoin::new()),
            Arc::new(EliminateLimit::new()),
            Arc::new(EliminateOuterJoin::new()),
            Arc::new(PushDownLimit::new()),
            Arc::new(PushFilters),
            Arc::new(CommonSubexprEliminate::new()),
            Arc::new(ForgetKeys),
            Arc::new(OptimizeProjections::new()),
        ])
        .with_physical_optimizer_rules(vec![
            Arc::new(OutputRequirements::new_add_mode()),
            Arc::new(JoinSelection::new()),
            Arc::new(orders::ForgetOrders),
            Arc::new(EnsureRequirements::new()),
            Arc::new(OutputRequirements::new_remove_mode()),
            Arc::new(LimitPushdown::new()),
            Arc::new(EnsureCooperative::new()),
        ])
}

/// Rewrites each part of each expression of one node, from the inside out. The node's columns keep their names.
fn rewrite_node(
    plan: LogicalPlan,
    mut rewrite: impl FnMut(Expr, &DFSchema) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let (schema, names) = (merge_schema(&plan.inputs()), NamePreserver::new(&plan));
    plan.map_expressions(|expr| keeping_name(expr, &names, &mut |part| rewrite(part, &schema)))
}

fn keeping_name(
    expr: Expr,
    names: &NamePreserver,
    rewrite: &mut dyn FnMut(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<Expr>> {
    if let Expr::GroupingSet(_) = expr {
        return expr.map_children(|key| keeping_name(key, names, rewrite));
    }
    let name = names.save(&expr);
    Ok(expr.transform_up(rewrite)?.update_data(|expr| name.restore(expr)))
}

/// The same for a whole plan. Types may change.
fn rewrite_plan(
    plan: LogicalPlan,
    mut rewrite: impl FnMut(Expr, &DFSchema) -> Result<Transformed<Expr>>,
) -> Result<LogicalPlan> {
    let node = |plan| Ok(Transformed::yes(rewrite_node(plan, &mut rewrite)?.data.recompute_schema()?));
    plan.transform_up_with_subqueries(node).data()
}

fn columns(schema: &DFSchema) -> Vec<Expr> {
    schema.columns().into_iter().map(Expr::Column).collect()
}

fn project(
    input: impl Into<Arc<LogicalPlan>>,
    values: impl IntoIterator<Item = Expr>,
) -> Result<LogicalPlan> {
    Ok(LogicalPlan::Projection(Projection::try_new(values.into_iter().collect(), input.into())?))
}

/// Gives each value the name of its column in `schema`.
fn named_as(values: impl IntoIterator<Item = Expr>, schema: &DFSchema) -> Vec<Expr> {
    let named = |(value, column): (Expr, datafusion::common::Column)| match value.try_as_col() {
        Some(own) if *own == column => value,
        _ => value.unalias().alias_qualified(column.relation, column.name),
    };
    values.into_iter().zip(schema.columns()).map(named).collect()
}

//! Finds the steps of each scan in a finished plan, and takes them for another node.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_expr::scalar_subquery::ScalarSubqueryExpr;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties, displayable};
use futures::StreamExt;
use futures::stream::BoxStream;
use rootline_protocol::sql::{Scan, messages};
use serde::{Deserialize, Serialize};

use super::ScanExec;
use crate::rewrite::IS_NEW;

/// All that decides a plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub text: String,
    /// What `now()` gives, in nanoseconds since 1970.
    pub now: i64,
    pub partitions: usize,
}

/// What [`Scan::steps`] holds. A node whose plan differs, such as one of another release, finds no equal scan.
#[derive(Serialize, Deserialize)]
struct Named {
    origin: Origin,
    /// The scan's place in the plan.
    number: usize,
    description: String,
}

/// The last rule for a plan.
#[derive(Debug)]
pub struct TakeSteps(pub Origin);

/// One scan's steps, ready to be taken for another node.
pub struct Steps(ScanExec, Arc<TaskContext>);

impl PhysicalOptimizerRule for TakeSteps {
    fn name(&self) -> &str {
        "take_steps"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let mut number = 0;
        let name = |plan: Arc<dyn ExecutionPlan>| {
            let Some(exec) = plan.downcast_ref::<ScanExec>() else { return Ok(Transformed::no(plan)) };
            number += 1;
            let named = || {
                let description = displayable(exec).one_line().to_string();
                messages::encode(&Named { origin: self.0.clone(), number, description }).into()
            };
            let mut scan = Scan::clone(&exec.scan);
            scan.steps = (!exec.steps.is_empty() || exec.top_rows.is_some()).then(named);
            scan.hints.only_counts = matches!(&exec.steps[..], [step] if only_counts(step));
            let exec = ScanExec { scan: Arc::new(scan), execution: Arc::default(), ..exec.clone() };
            Ok(Transformed::yes(Arc::new(exec) as _))
        };
        plan.transform_up(take_in).data()?.transform_up(name).data()
    }
}

/// Makes an operator that follows a scan one of its steps, if it can be.
fn take_in(plan: Arc<dyn ExecutionPlan>) -> Result<Transformed<Arc<dyn ExecutionPlan>>> {
    let input = if let [input] = plan.children()[..] { input.downcast_ref::<ScanExec>() } else { None };
    let Some(mut exec) = input.filter(|_| !must_stay(&plan)).cloned() else {
        return Ok(Transformed::no(plan));
    };
    if plan.is::<SortExec>() && plan.fetch().is_some() {
        exec.top_rows = Some(plan.clone());
        return replace_children_if_necessary(plan, vec![Arc::new(exec)]).map(Transformed::yes);
    }
    let is_partial = |aggregate: &AggregateExec| *aggregate.mode() == AggregateMode::Partial;
    let is_step =
        plan.is::<FilterExec>() || plan.is::<ProjectionExec>() || plan.downcast_ref().is_some_and(is_partial);
    // Other nodes' rows join any partition, at any time.
    if !is_step || plan.output_ordering().is_some() {
        return Ok(Transformed::no(plan));
    }
    exec.properties = plan.properties().clone();
    exec.steps.push(plan);
    Ok(Transformed::yes(Arc::new(exec)))
}

/// Only this node will know a subquery's result, or the rows that a recursion has had.
fn must_stay(plan: &Arc<dyn ExecutionPlan>) -> bool {
    let mut in_expression = |expr: &Arc<dyn PhysicalExpr>| {
        expr.apply(|part| {
            let remembers =
                part.downcast_ref::<ScalarFunctionExpr>().is_some_and(|call| call.name() == IS_NEW);
            Ok(if part.is::<ScalarSubqueryExpr>() || remembers {
                TreeNodeRecursion::Stop
            } else {
                TreeNodeRecursion::Continue
            })
        })
    };
    !matches!(plan.apply_expressions(&mut in_expression), Ok(TreeNodeRecursion::Continue))
}

/// Whether the step is `count(*)`, of all rows or by kind.
fn only_counts(step: &Arc<dyn ExecutionPlan>) -> bool {
    let Some(aggregate) = step.downcast_ref::<AggregateExec>() else { return false };
    let is_kind =
        |expr: &Arc<dyn PhysicalExpr>| expr.downcast_ref::<Column>().is_some_and(|it| it.name() == "kind");
    let is_value =
        |expr: &Arc<dyn PhysicalExpr>| expr.downcast_ref::<Literal>().is_some_and(|it| !it.value().is_null());
    let counts_rows = |call: &Arc<AggregateFunctionExpr>| {
        call.fun().name() == "count" && !call.is_distinct() && call.expressions().iter().all(is_value)
    };
    !aggregate.group_expr().has_grouping_set()
        && aggregate.group_expr().expr().iter().all(|(expr, _)| is_kind(expr))
        && aggregate.aggr_expr().iter().all(counts_rows)
        && aggregate.filter_expr().iter().all(Option::is_none)
}

impl Origin {
    pub fn of(scan: &Scan) -> Result<Origin> {
        let named = scan.steps.as_deref().and_then(messages::decode::<Named>);
        Ok(named.ok_or_else(|| internal_datafusion_err!("the scan has no steps"))?.origin)
    }
}

impl Steps {
    pub(crate) fn in_plan(
        plan: &Arc<dyn ExecutionPlan>,
        scan: &Scan,
        context: Arc<TaskContext>,
    ) -> Result<Steps> {
        let mut found = None;
        plan.apply(|plan| {
            found =
                found.take().or(plan.downcast_ref::<ScanExec>().filter(|exec| *exec.scan == *scan).cloned());
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(Steps(
            found.ok_or_else(|| internal_datafusion_err!("this node's plan has no such scan"))?,
            context,
        ))
    }

    /// Makes a `Finding::Reduced` of some encoded rows. It is empty if none is left.
    pub async fn take(&self, found: BoxStream<'static, Bytes>) -> Result<Bytes> {
        self.0.reduce(found.map(Ok).boxed(), self.1.clone()).await
    }
}

//! Runs a `TreeWindow`: holds all its rows, asks the snapshot how their nodes are related, and adds the results.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::compute::concat;
use datafusion::arrow::datatypes::{Int64Type, Schema, UInt64Type};
use datafusion::catalog::Session;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::utils::memory::RecordBatchMemoryCounter;
use datafusion::common::{Result, resources_err};
use datafusion::execution::context::QueryPlanner;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::{LogicalPlan, UserDefinedLogicalNode};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::coop::cooperative;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, execute_stream,
};
use datafusion::physical_planner::{DefaultPhysicalPlanner, ExtensionPlanner, PhysicalPlanner};
use futures::{TryFutureExt, TryStreamExt, stream};
use tokio::task::yield_now;

use super::forest::{Forest, NONE, Nodes};
use super::functions::{Operands, evaluate};
use super::logical::{TreeWindow, Work};
use crate::{Error, Snapshot};

/// About the most that `forest` and `functions` hold for one row at a time, apart from its columns.
const WORKING_BYTES_PER_ROW: usize = 128;

#[derive(Clone, Debug)]
pub struct Planner(pub Arc<dyn Snapshot>);

#[async_trait]
impl QueryPlanner for Planner {
    async fn create_physical_plan(
        &self,
        plan: &LogicalPlan,
        session: &dyn Session,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let planner = DefaultPhysicalPlanner::with_extension_planners(vec![Arc::new(self.clone())]);
        planner.create_physical_plan(plan, session).await
    }
}

#[async_trait]
impl ExtensionPlanner for Planner {
    async fn plan_extension(
        &self,
        _: &dyn PhysicalPlanner,
        node: &dyn UserDefinedLogicalNode,
        logical_inputs: &[&LogicalPlan],
        inputs: &[Arc<dyn ExecutionPlan>],
        _: &dyn Session,
        _: &PhysicalPlanningContext,
    ) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        let Some(window) = node.as_any().downcast_ref::<TreeWindow>() else { return Ok(None) };
        let operands =
            window.operands.iter().map(|column| logical_inputs[0].schema().index_of_column(column));
        let schema: Schema = node.schema().as_arrow().clone();
        Ok(Some(Arc::new(TreeWindowExec {
            snapshot: self.0.clone(),
            input: inputs[0].clone(),
            operands: operands.collect::<Result<_>>()?,
            work: window.work.clone(),
            properties: Arc::new(PlanProperties::new(
                EquivalenceProperties::new(Arc::new(schema)),
                Partitioning::UnknownPartitioning(1),
                EmissionType::Final,
                Boundedness::Bounded,
            )),
        })))
    }
}

#[derive(Clone, Debug)]
struct TreeWindowExec {
    snapshot: Arc<dyn Snapshot>,
    input: Arc<dyn ExecutionPlan>,
    /// Their places in the input.
    operands: Vec<usize>,
    work: Work,
    properties: Arc<PlanProperties>,
}

impl TreeWindowExec {
    async fn run(&self, context: Arc<TaskContext>, memory: &MemoryReservation) -> Result<Vec<RecordBatch>> {
        let working = memory.new_empty();
        let mut input = execute_stream(self.input.clone(), context)?;
        let (mut batches, mut rows, mut counter) = (Vec::new(), 0, RecordBatchMemoryCounter::new());
        while let Some(batch) = input.try_next().await? {
            memory.try_grow(counter.count_batch_with_array_overhead(&batch))?;
            working.try_grow(batch.num_rows() * WORKING_BYTES_PER_ROW)?;
            rows += batch.num_rows();
            batches.push(batch);
        }
        if rows == 0 {
            return Ok(Vec::new());
        }
        if rows >= NONE as usize {
            return resources_err!("a window has too many rows");
        }
        let operands = self.operands.iter().map(|&at| whole_column(&batches, at, &working));
        let operands: Vec<ArrayRef> = operands.collect::<Result<_>>()?;

        let (ids, seqs) =
            (&operands[self.work.id], self.work.seq.map(|at| operands[at].as_primitive::<Int64Type>()));
        if ids.null_count() > 0 {
            return Err(self.work.calls[0].call.refuse("a row's id is null, so it has no path or subtree"));
        }
        let ids = ids.as_primitive::<UInt64Type>().values();
        let nodes = Nodes::of(ids, seqs);
        let ancestors = self.snapshot.ancestors(&nodes.ids).await.map_err(Error::Snapshot)?;
        let whole = Forest::new(nodes, &ancestors)?;

        let mut columns: Vec<Vec<ArrayRef>> = batches.iter().map(|batch| batch.columns().to_vec()).collect();
        let (schema, mut split) = (self.schema(), None);
        let fields = &schema.fields()[schema.fields().len() - self.work.calls.len()..];
        for (bound, field) in self.work.calls.iter().zip(fields) {
            yield_now().await;
            let forest = match &mut split {
                _ if bound.partition.is_empty() => &whole,
                Some((keys, forest)) if *keys == &bound.partition => forest,
                split => {
                    *split = None;
                    let keys: Vec<_> = bound.partition.iter().map(|&at| operands[at].clone()).collect();
                    &split.insert((&bound.partition, whole.split(&keys, working.new_empty())?)).1
                }
            };
            if bound.call.needs_order()
                && let Some(row) = forest.tied_row()
            {
                return Err(bound.call.refuse(format!(
                    "this needs the rows in order, but two of node {} are at the same place. Keep seq in the \
                     subquery, and at most one row for each id and seq",
                    ids[row as usize]
                )));
            }
            let operands = Operands {
                values: &operands[bound.value],
                filter: bound.filter.map(|at| operands[at].as_boolean()),
                defaults: bound.default.map(|at| &operands[at]),
            };
            let results = evaluate(&bound.call, forest, operands, field.data_type())?;
            let sizes = batches.iter().map(RecordBatch::num_rows);
            for (columns, column) in
                columns.iter_mut().zip(results.columns(sizes, field.data_type(), memory)?)
            {
                columns.push(column);
            }
        }
        columns.into_iter().map(|columns| Ok(RecordBatch::try_new(schema.clone(), columns)?)).collect()
    }
}

fn whole_column(batches: &[RecordBatch], at: usize, memory: &MemoryReservation) -> Result<ArrayRef> {
    let pieces: Vec<&dyn Array> = batches.iter().map(|batch| batch.column(at).as_ref()).collect();
    for piece in &pieces {
        memory.try_grow(piece.to_data().get_slice_memory_size()?)?;
    }
    Ok(concat(&pieces)?)
}

impl DisplayAs for TreeWindowExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "TreeWindowExec: {:?}", self.work)
    }
}

impl ExecutionPlan for TreeWindowExec {
    fn name(&self) -> &str {
        "TreeWindowExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        mut inputs: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(TreeWindowExec { input: inputs.remove(0), ..Arc::unwrap_or_clone(self) }))
    }

    fn execute(&self, _partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (window, memory) = (self.clone(), MemoryConsumer::new("window").register(context.memory_pool()));
        let batches = async move {
            let batches = window.run(context, &memory).await?;
            // Whoever keeps a batch counts it from then on.
            let hand_over = move |batch: RecordBatch| {
                let bytes = RecordBatchMemoryCounter::new().count_batch(&batch);
                memory.shrink(bytes.min(memory.size()));
                Ok(batch)
            };
            Result::Ok(stream::iter(batches.into_iter().map(hand_over)))
        };
        let batches = RecordBatchStreamAdapter::new(self.schema(), Box::pin(batches.try_flatten_stream()));
        Ok(Box::pin(cooperative(batches)))
    }
}

//! The leaves of a plan: a scan of the snapshot, and the **steps** that follow it.
//!
//! A step needs only some of the rows at a time: a filter, a projection, or a partial aggregate. So the steps can be
//! taken wherever the rows are read, and what they leave is mostly little:
//!
//! ```text
//! this node     rows ──► steps ──┐
//! other nodes   rows ──► steps ──┴──► the rest of the plan
//! ```
//!
//! `steps` finds them in a finished plan. Another node makes the same plan from the query's text, and takes the steps of
//! the scan that is equal to the one that it was sent.

mod batches;
mod steps;

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::arrow::ipc::reader::StreamReader;
use datafusion::arrow::ipc::writer::StreamWriter;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::cooperative;
use datafusion::physical_plan::execution_plan::{
    Boundedness, EmissionType, SchedulingType, replace_children_if_necessary,
};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use futures::channel::mpsc;
use futures::stream::{self, BoxStream};
use futures::{SinkExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rootline_protocol::sql::{Finding, Scan};

use self::batches::Batches;
pub use self::steps::{Origin, Steps, TakeSteps};
use crate::{Error, Findings, Snapshot};

#[derive(Clone, Debug)]
pub struct ScanExec {
    snapshot: Arc<dyn Snapshot>,
    scan: Arc<Scan>,
    steps: Vec<Arc<dyn ExecutionPlan>>,
    /// A sort with a limit, which follows in the plan. Other nodes may drop the rows that it would.
    top_rows: Option<Arc<dyn ExecutionPlan>>,
    properties: Arc<PlanProperties>,
    execution: Arc<Mutex<Execution>>,
}

/// The partitions take turns at one stream, so each does as much as its thread has time for.
#[derive(Default)]
struct Execution {
    findings: Option<Arc<tokio::sync::Mutex<stream::Fuse<Findings>>>>,
    begun: Vec<usize>,
}

impl ScanExec {
    pub fn new(snapshot: Arc<dyn Snapshot>, scan: Scan, partitions: usize) -> ScanExec {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(scan.schema()),
            Partitioning::UnknownPartitioning(partitions),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        let properties = Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative));
        let (scan, execution) = (Arc::new(scan), Arc::default());
        ScanExec { snapshot, scan, steps: Vec::new(), top_rows: None, properties, execution }
    }

    /// Takes these `steps` on some encoded rows.
    fn after<'a>(
        &self,
        steps: impl Iterator<Item = &'a Arc<dyn ExecutionPlan>>,
        found: BoxStream<'static, Result<Bytes>>,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (scan, schema) = (self.scan.clone(), self.scan.schema());
        let batches = found.map(move |found| Batches::new(&scan, &found?).map(stream::iter)).try_flatten();
        let rows = Arc::new(Once(schema.clone(), Mutex::new(Some(batches.boxed()))));
        let mut plan: Arc<dyn ExecutionPlan> =
            Arc::new(StreamingTableExec::try_new(schema, vec![rows], None, [], false, None)?);
        for step in steps {
            plan = replace_children_if_necessary(step.clone(), vec![plan])?.reset_state()?;
        }
        plan.execute(0, context)
    }

    /// Makes a [`Finding::Reduced`] for another node. It is empty if no row is left.
    async fn reduce(
        &self,
        found: BoxStream<'static, Result<Bytes>>,
        context: Arc<TaskContext>,
    ) -> Result<Bytes> {
        let mut batches = self.after(self.steps.iter().chain(&self.top_rows), found, context)?;
        let (mut writer, mut rows) = (StreamWriter::try_new(Vec::new(), &self.schema())?, 0);
        while let Some(batch) = batches.try_next().await? {
            rows += batch.num_rows();
            writer.write(&batch)?;
        }
        Ok(if rows == 0 { Bytes::new() } else { writer.into_inner()?.into() })
    }

    /// What the only step, which counts, would make of all rows.
    fn counted(&self, totals: Vec<(String, u64)>) -> Result<RecordBatch> {
        let Some(counts) = self.steps.first().and_then(|step| step.downcast_ref::<AggregateExec>()) else {
            return internal_err!("totals for a scan that does not count");
        };
        let kinds: ArrayRef = Arc::new(StringArray::from_iter_values(totals.iter().map(|(kind, _)| kind)));
        let rows: ArrayRef =
            Arc::new(Int64Array::from_iter_values(totals.iter().map(|&(_, rows)| rows as i64)));
        let columns = counts.group_expr().expr().iter().map(|_| kinds.clone());
        let columns = columns.chain(counts.aggr_expr().iter().map(|_| rows.clone()));
        Ok(RecordBatch::try_new(self.schema(), columns.collect())?)
    }
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        "ScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn reset_state(self: Arc<Self>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(ScanExec { execution: Arc::default(), ..Arc::unwrap_or_clone(self) }))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let findings = {
            let Execution { findings, begun } = &mut *self.execution.lock();
            if begun.contains(&partition) {
                return internal_err!("a scan was begun twice, and would lack rows");
            }
            begun.push(partition);
            let read = || Arc::new(self.snapshot.clone().read(&self.scan).fuse().into());
            let shared = findings.get_or_insert_with(read).clone();
            // The scan stops once all partitions are dropped.
            findings.take_if(|_| begun.len() == self.properties.partitioning.partition_count());
            shared
        };
        // What has been through the steps already passes them by.
        let (bypass, reduced) = mpsc::channel(0);
        let next_rows = |(exec, findings, mut bypass): (
            ScanExec,
            Arc<tokio::sync::Mutex<_>>,
            mpsc::Sender<_>,
        )| async move {
            loop {
                let finding = StreamExt::next(&mut *findings.lock().await).await;
                let batches = match Option::transpose(finding).map_err(Error::Snapshot)? {
                    None => return Result::Ok(None),
                    Some(Finding::Rows(found)) => return Ok(Some((found, (exec, findings, bypass)))),
                    Some(Finding::Reduced(bytes)) => Vec::from_iter(StreamReader::try_new(&bytes[..], None)?),
                    Some(Finding::Totals(totals)) => vec![Ok(exec.counted(totals)?)],
                };
                for batch in batches {
                    let _or_nobody_reads_on = bypass.send(batch?.with_schema(exec.schema())?).await;
                }
            }
        };
        let found = stream::try_unfold((self.clone(), findings, bypass), next_rows).boxed();
        // This drops the steps' stream, and so the bypass, even if a limit ends them early.
        let own = stream::iter([self.after(self.steps.iter(), found, context)?]).flatten();
        let batches = RecordBatchStreamAdapter::new(self.schema(), stream::select(own, reduced.map(Ok)));
        Ok(Box::pin(cooperative(batches)))
    }
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "ScanExec")?;
        self.steps
            .iter()
            .chain(&self.top_rows)
            .try_for_each(|step| write!(f, ", ").and_then(|()| step.fmt_as(format, f)))
    }
}

impl fmt::Debug for Execution {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "begun: {:?}", self.begun)
    }
}

/// The input of the steps.
struct Once(SchemaRef, Mutex<Option<BoxStream<'static, Result<RecordBatch>>>>);

impl PartitionStream for Once {
    fn schema(&self) -> &SchemaRef {
        &self.0
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        let batches = self.1.lock().take().expect("a step reads its input once");
        Box::pin(RecordBatchStreamAdapter::new(self.0.clone(), batches))
    }
}

impl fmt::Debug for Once {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "rows of {}", self.0)
    }
}

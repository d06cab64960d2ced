//! Runs one query, in a session of its own that holds nothing but the snapshot.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::num::NonZeroUsize;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{Field, FieldRef, Schema, SchemaRef};
use datafusion::arrow::temporal_conversions::timestamp_ns_to_datetime;
use datafusion::common::utils::memory::RecordBatchMemoryCounter;
use datafusion::common::{Result, internal_err};
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryConsumer};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionStateDefaults, TaskContext};
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion::prelude::{SQLOptions, SessionConfig, SessionContext};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast;
use futures::{FutureExt, TryStreamExt};

use crate::bind::{Bound, bind};
use crate::names::plain;
use crate::scan::{Origin, Steps, TakeSteps};
use crate::{Error, Scan, Snapshot, hints, json, render, rewrite, statement, tables, window};

/// Parsing and planning recurse, and twenty nested subqueries overflow the 2 MiB of a thread in an unoptimised build.
/// Only the pages that are touched take memory.
pub(crate) const STACK_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Bytes for joins, sorts, groups, windows and the answer. Batches that are passing through are not counted.
    pub memory: usize,
    /// It ends a cross join or a recursion that needs little memory.
    pub time: Duration,
    /// The threads that share one scan, or one join.
    pub parallelism: NonZeroUsize,
}

#[derive(Debug)]
pub struct Answer {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
    /// The texts that the query compares with an event's kind.
    pub kinds: BTreeSet<String>,
}

/// Gives the whole answer or an error. The work runs on the current runtime, and stops when the future is dropped.
pub async fn query(snapshot: Arc<dyn Snapshot>, text: &str, limits: Limits) -> Result<Answer, Error> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64;
    // With one partition, an aggregate would have no partial step.
    let origin = Origin { text: text.into(), now, partitions: limits.parallelism.get().max(2) };
    guarded(text, &limits, answer(snapshot, origin, &limits)).await
}

/// Those of a scan of another node's query. The snapshot is not read.
pub async fn steps_of(snapshot: Arc<dyn Snapshot>, scan: &Scan, limits: Limits) -> Result<Steps, Error> {
    let steps = async {
        let Planned { plan, context, .. } = plan(snapshot, Origin::of(scan)?, &limits).await?;
        Steps::in_plan(&plan, scan, context)
    };
    guarded("", &limits, steps).await
}

async fn guarded<T>(
    text: &str,
    limits: &Limits,
    answer: impl Future<Output = Result<T>>,
) -> Result<T, Error> {
    let mut answer = Box::pin(answer);
    let answer =
        poll_fn(|context| stacker::maybe_grow(STACK_BYTES, STACK_BYTES, || answer.poll_unpin(context)));
    let answer = AssertUnwindSafe(answer).catch_unwind();
    match tokio::time::timeout(limits.time, answer).await {
        Ok(Ok(answer)) => answer.map_err(|error| match Error::of_datafusion(&error, text, limits) {
            Error::Invalid { message, place } => Error::invalid(plain(&message), place),
            error => error,
        }),
        Ok(Err(_)) => Err(Error::Internal("it panicked".into())),
        Err(_) => Err(Error::Time { limit: limits.time }),
    }
}

struct Planned {
    plan: Arc<dyn ExecutionPlan>,
    context: Arc<TaskContext>,
    bound: Bound,
}

async fn plan(snapshot: Arc<dyn Snapshot>, origin: Origin, limits: &Limits) -> Result<Planned> {
    let (mut query, now) = (statement::parse(&origin.text)?, timestamp_ns_to_datetime(origin.now));
    let session = session(snapshot.clone(), origin, limits)?;
    let mut state = session.state();
    state.execution_props_mut().query_execution_start_time = now.map(|now| now.and_utc());
    let mut bound = bind(&mut query, &state)?;
    let seq_only_orders = Arc::default();
    tables::register(&bound.tables, &session, &snapshot, &seq_only_orders)?;
    let plan = state.statement_to_plan(Statement::Statement(Box::new(ast::Statement::Query(query)))).await;
    let plan = plan.map_err(|error| window::explain(error, &bound.windows.calls))?;
    SQLOptions::new()
        .with_allow_ddl(false)
        .with_allow_dml(false)
        .with_allow_statements(false)
        .verify_plan(&plan)?;
    seq_only_orders.store(hints::seq_only_orders(&plan)?, Relaxed);
    let plan = rewrite::analyze(plan, &mut bound, state.config_options())?;
    Ok(Planned { plan: state.create_physical_plan(&plan).await?, context: state.task_ctx(), bound })
}

async fn answer(snapshot: Arc<dyn Snapshot>, origin: Origin, limits: &Limits) -> Result<Answer> {
    let Planned { plan, context, bound } = plan(snapshot, origin, limits).await?;
    if plan.schema().fields().len() != bound.columns.len() {
        return internal_err!("the plan has other columns than the query");
    }
    let memory = MemoryConsumer::new("answer").register(context.memory_pool());
    let mut stream = execute_stream(plan, context)?;
    let named = |(field, name): (&FieldRef, String)| Field::new(name, field.data_type().clone(), true);
    let schema =
        Arc::new(Schema::new(Vec::from_iter(stream.schema().fields().iter().zip(bound.columns).map(named))));
    let (mut batches, mut counter) = (Vec::new(), RecordBatchMemoryCounter::new());
    while let Some(batch) = stream.try_next().await? {
        memory.try_grow(counter.count_batch_with_array_overhead(&batch))?;
        for (field, column) in schema.fields().iter().zip(batch.columns()) {
            render::check_times(column).map_err(|()| {
                let message = format!(
                    "{} has a time beyond any calendar. Check its unit, as in to_timestamp_nanos(time)",
                    field.name()
                );
                Error::invalid(message, None)
            })?;
        }
        batches.push(RecordBatch::try_new(schema.clone(), batch.columns().to_vec())?);
    }
    Ok(Answer { schema, batches, kinds: bound.kinds })
}

fn session(snapshot: Arc<dyn Snapshot>, origin: Origin, limits: &Limits) -> Result<SessionContext> {
    let mut config = SessionConfig::new().with_target_partitions(origin.partitions);
    let options = config.options_mut();
    options.sql_parser.collect_spans = true;
    options.sql_parser.map_string_types_to_utf8view = false;
    // It is set aside for merging files, and a sort here writes none.
    options.execution.sort_spill_reservation_bytes = 0;
    // They change while a query runs, which another node's steps would not see.
    options.set("datafusion.optimizer.enable_dynamic_filter_pushdown", "false")?;
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_pool(Arc::new(GreedyMemoryPool::new(limits.memory)))
        .with_disk_manager_builder(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled));

    let mut planners = SessionStateDefaults::default_expr_planners();
    planners.push(Arc::new(json::Arrows));
    // No file formats, table factories or table functions are registered.
    let state = rewrite::session(config)
        .with_runtime_env(runtime.build_arc()?)
        .with_expr_planners(planners)
        .with_aggregate_functions(SessionStateDefaults::default_aggregate_functions())
        .with_window_functions(SessionStateDefaults::default_window_functions())
        .with_physical_optimizer_rule(Arc::new(TakeSteps(origin)))
        .with_query_planner(Arc::new(window::Planner(snapshot)));
    Ok(SessionContext::new_with_state(state.build()))
}

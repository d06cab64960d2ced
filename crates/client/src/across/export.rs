//! Reads one snapshot of a tree in parts, side by side. A part never changes, so one that fails is read again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures::{Stream, stream};
use http::Method;
use rootline_protocol::{ExportPlan, ExportQuery, Format, NodeId, Result, Rows, query_string};
use tokio::task::JoinSet;

use super::{not_whole, read_forest};
use crate::client::on_tree;
use crate::decoding::Cores;
use crate::transport::{Reply, Request};
use crate::{Client, NodeName};

/// A node streams at most 16 replies of this sort, and others may want some.
const PARTS_FOR_EACH_URL: usize = 8;
/// How often a part is asked for again because it broke off so late that the deadline had passed.
const LATE_RETRIES: u32 = 3;

/// A snapshot that is ready to be read. A clone reads the same one.
#[derive(Clone)]
pub struct Export {
    pub plan: ExportPlan,
    /// How many parts are read at once.
    pub in_flight: usize,
    /// Every node is read, with only the events of these kinds. `None` keeps all.
    pub kinds: Option<BTreeSet<String>>,
    source: Arc<Source>,
}

struct Source {
    client: Client,
    tree: String,
    top: Option<NodeId>,
    /// So it may lack its top.
    is_later_part: bool,
    parts_read: AtomicU64,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    nodes: u64,
    tops: u64,
}

impl Client {
    /// Takes a snapshot of the whole tree.
    pub async fn export(&self, tree: &str) -> Result<Export> {
        self.plan_export(tree, None, None).await
    }

    /// Takes a snapshot of one subtree. Its top comes without a parent, so the rows are a tree of their own.
    pub async fn export_under(&self, tree: &str, top: impl Into<NodeName>) -> Result<Export> {
        self.plan_export(tree, Some(self.resolve(tree, top.into()).await?), None).await
    }

    /// As either of those. Given an earlier plan's `since`, it holds only the nodes that were committed after that.
    pub async fn plan_export(&self, tree: &str, top: Option<NodeId>, since: Option<&str>) -> Result<Export> {
        let query = query_string::format_export_plan(top, since);
        let plan = self.json(on_tree(Method::GET, tree, "/export/plan")?.with_query(&query)).await?;
        let source = Source {
            client: self.clone(),
            tree: tree.to_owned(),
            top,
            is_later_part: since.is_some(),
            parts_read: 0.into(),
        };
        Ok(Export {
            plan,
            in_flight: PARTS_FOR_EACH_URL * self.transport.urls(),
            kinds: None,
            source: source.into(),
        })
    }
}

impl Export {
    /// Each part's rows, in no order. The export is whole once the stream has ended without an error.
    pub fn parts(self) -> impl Stream<Item = Result<Vec<Rows>>> + Send {
        self.parts_into(Vec::new)
    }

    /// As [`Export::parts`], but the rows go to a sink as they arrive, on a task for each part. Every attempt makes a
    /// new sink, and only those that hold a whole part are handed over.
    pub fn parts_into<Sink: Extend<Rows> + Send + 'static>(
        self,
        new_sink: impl Fn() -> Sink + Send + Sync + 'static,
    ) -> impl Stream<Item = Result<Sink>> + Send {
        let (Export { plan, in_flight, kinds, source }, new_sink) = (self, Arc::new(new_sink));
        let due = (plan.nodes, u64::from(source.top.is_some()));
        let may_lack_top = source.is_later_part;
        let parts = plan.parts.into_iter().map(move |part| {
            source.clone().read(ExportQuery::Part(part).of_kinds(kinds.clone()), new_sink.clone())
        });
        let start = (parts, JoinSet::new(), Tally::default());
        stream::try_unfold(start, move |(mut parts, mut tasks, sum)| async move {
            tasks.extend(parts.by_ref().take(in_flight.max(1) - tasks.len()));
            let Some(ended) = tasks.join_next().await else {
                let is_whole = due.0.is_none_or(|nodes| nodes == sum.nodes)
                    && (due.1 == sum.tops || (may_lack_top && sum.tops == 0));
                let miscounted =
                    || not_whole(format!("the export's {} nodes do not fit its plan", sum.nodes));
                return if is_whole { Ok(None) } else { Err(miscounted()) };
            };
            let (sink, tally): (Sink, Tally) = ended.expect("reading a part does not panic")?;
            let sum = Tally { nodes: sum.nodes + tally.nodes, tops: sum.tops + tally.tops };
            Ok(Some((sink, (parts, tasks, sum))))
        })
    }
}

impl Source {
    async fn read<Sink: Extend<Rows>>(
        self: Arc<Self>,
        part: ExportQuery,
        new_sink: Arc<impl Fn() -> Sink>,
    ) -> Result<(Sink, Tally)> {
        let query = part.to_query_string();
        let request = on_tree(Method::GET, &self.tree, "/export")?.with_query(&query);
        let (request, has_begun) = (Request { accepted: Format::Arrow, ..request }, AtomicBool::new(false));
        let read = |reply: Reply| async {
            has_begun.store(true, Ordering::Relaxed);
            let (mut sink, mut tally) = (new_sink(), Tally::default());
            let take = |mut rows: Rows| {
                tally.nodes += rows.len() as u64;
                if let Some(row) = self.top.and_then(|top| rows.ids.iter().position(|&id| id == top)) {
                    (rows.parents[row], tally.tops) = (None, tally.tops + 1);
                }
                sink.extend([rows]);
                Ok(())
            };
            read_forest(reply, Cores::One, take).await?;
            Ok((sink, tally))
        };
        // Forks prefer the URLs in turn.
        let (transport, mut late_retries) = (self.client.transport.fork(), 0);
        loop {
            let read_before = self.parts_read.load(Ordering::Relaxed);
            match transport.call(&request, read).await.result {
                Err(error) if error.is_retryable() && !transport.deadline.is_zero() => {
                    // It may have been refused only because the export's other parts had the node's places.
                    let others_advance = self.parts_read.load(Ordering::Relaxed) > read_before;
                    let broke_off = has_begun.swap(false, Ordering::Relaxed) && late_retries < LATE_RETRIES;
                    if !others_advance && !broke_off {
                        return Err(error);
                    }
                    late_retries += u32::from(!others_advance);
                }
                result => {
                    self.parts_read.fetch_add(1, Ordering::Relaxed);
                    return result;
                }
            }
        }
    }
}

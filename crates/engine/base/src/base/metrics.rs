//! The engine's counters.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use super::Stage;

/// Counters or gauges that one label tells apart.
type By<Value, Metric> = Family<[(&'static str, Value); 1], Metric>;

macro_rules! metrics {
    ($($name:ident: $kind:ty = $help:literal,)*) => {
        #[derive(Clone, Default)]
        pub struct Metrics {
            $(pub $name: $kind,)*
        }

        impl Metrics {
            pub fn register(&self, registry: &mut Registry) {
                $(registry.register(stringify!($name), $help, self.$name.clone());)*
            }
        }
    };
}

metrics! {
    store_requests: By<&'static str, Counter> = "Requests sent to the object store",
    store_reads: Counter = "GET and LIST requests sent to the object store",
    store_read_bytes: Counter = "Bytes read from the object store",
    store_writes: Counter = "PUT and DELETE requests sent to the object store",
    store_written_bytes: Counter = "Bytes sent to the object store",
    store_hedges: Counter = "Second copies of slow store requests",
    store_hedged_bytes: Counter = "Bytes that those copies asked for or sent",
    store_errors: Counter = "Store requests that failed or were throttled",
    store_throttled: Counter = "Store requests that were told to slow down",
    store_timeouts: Counter = "Store requests that were given up, after their retries",
    failed_heartbeats: Counter = "Heartbeats that the coordinator did not answer, or as the coordinator, rosters that could not be written",
    failed_listings: Counter = "Listings that were given up",
    store_stalls: Counter = "Attempts at store requests that had gone unanswered for half a second",
    store_damaged_reads: Counter = "Reads whose checksum did not match",
    stage_requests: By<&'static str, Counter> = "Store requests of each stage of the write path, deletes aside",
    stage_read_bytes: By<&'static str, Counter> = "Bytes that each stage has read from the object store",
    stage_written_bytes: By<&'static str, Counter> = "Bytes that each stage has sent to the object store",
    stage_cpu_microseconds: By<&'static str, Counter> = "CPU time of each stage's own work. Serving and the network are not counted",
    appended_nodes: Counter = "Nodes committed by this node",
    tree_appended_nodes: By<String, Counter> = "Nodes committed by this node, for each tree that it has open",
    parents_cached: Counter = "Parents of appended nodes that this node had in memory",
    parents_from_owners: Counter = "Parents of appended nodes that another ingest node had in memory",
    parents_from_depths: Counter = "Parents of appended nodes of which an ingest node had only the depth in memory",
    parents_from_store: Counter = "Parents of appended nodes that were sought in the object store",
    appended_batches: Counter = "Batches with new nodes that this node has committed",
    append_microseconds: By<&'static str, Counter> = "Time that those have spent in each stage, from their arrival at the owner",
    log_slots: Counter = "Log objects committed by this node",
    log_slot_microseconds: By<&'static str, Counter> = "Time that those have spent in each stage of their commit",
    takeovers: Counter = "Partitions that this node took over",
    backlog_refusals: Counter = "Appends refused because compaction is behind",
    merges: Counter = "Merges finished",
    merged_bytes: Counter = "Bytes written by merges",
    packed_bytes: Counter = "Bytes of nodes written to the levels",
    unusable_packs: Counter = "Reads of levels that met a missing or damaged file, and were made up for from blocks",
    scan_parts: By<&'static str, Counter> = "Parts of the scans that this node has spread: done by the leader, by a helper, or by nobody since they were taken back",
    job_failures: Counter = "Compaction jobs that failed",
    collected_objects: Counter = "Objects deleted by collection",
    stalled_listings: Counter = "Searches for orphans whose listing did not end, although the store answers",
    merge_lag_milliseconds: Gauge = "Age of the oldest unmerged append in this compact node's partitions",
    tree_merge_lag_milliseconds: By<String, Gauge> = "The same, for each tree that has such an append",
    tree_pack_lag_milliseconds: By<String, Gauge> = "The same for the levels of each tree that this compact node works on",
    pack_lag_milliseconds: Gauge = "Age of the oldest append that is not in the levels, among this compact node's trees",
    tree_recovered_timestamp_seconds: By<String, Gauge> = "When a recovery last gave up appends, for each such tree that this node has read",
    tree_job_given_up_timestamp_seconds: By<String, Gauge> = "When a job of its levels was last given up, for each such tree that this compact node has worked on",
    tree_due_seconds: By<String, Gauge> = "Time until its policy prunes or drops it, for each due tree that this compact node keeps",
    live_members: Gauge = "Nodes that serve, by the roster that this node has",
}

#[derive(Clone, Copy)]
pub enum Verb {
    Get,
    List,
    Put,
    Delete,
}

pub fn tree_label(name: &str) -> [(&'static str, String); 1] {
    [("tree", name.to_owned())]
}

impl Metrics {
    pub fn count_request(&self, verb: Verb) {
        let (name, total) = match verb {
            Verb::Get => ("get", &self.store_reads),
            Verb::List => ("list", &self.store_reads),
            Verb::Put => ("put", &self.store_writes),
            Verb::Delete => ("delete", &self.store_writes),
        };
        total.inc();
        self.store_requests.get_or_create(&[("verb", name)]).inc();
        self.stage_requests.get_or_create(&Stage::current().label()).inc_by((name != "delete").into());
    }

    pub fn count_append(&self, stages: [(&'static str, std::time::Duration); 3]) {
        self.appended_batches.inc();
        for (stage, took) in stages {
            self.append_microseconds.get_or_create(&[("stage", stage)]).inc_by(took.as_micros() as u64);
        }
    }

    pub fn count_read_bytes(&self, bytes: usize) {
        self.store_read_bytes.inc_by(bytes as u64);
        self.stage_read_bytes.get_or_create(&Stage::current().label()).inc_by(bytes as u64);
    }

    pub fn count_written_bytes(&self, bytes: usize) {
        self.store_written_bytes.inc_by(bytes as u64);
        self.stage_written_bytes.get_or_create(&Stage::current().label()).inc_by(bytes as u64);
    }
}

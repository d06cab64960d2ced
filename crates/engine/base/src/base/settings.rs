//! Every bound and period, with its reason. None of them decides an answer.

use std::time::Duration;

use rootline_protocol::Role;

use super::limits::{COMMAND_DEADLINE, STORE_DEADLINE};

const MIB: u64 = 1 << 20;
/// The program, its threads and its connections to the store take this of a query node's caches.
const QUERY_OVERHEAD: u64 = 128 * MIB;
/// About what a node holds of each unmerged piece that it knows, however small that is.
const PIECE_BYTES: u64 = 1536;
/// An owner's successors read each of its unmerged pieces, and should be done in seconds.
const MOST_PIECES: u64 = 1 << 17;

#[derive(Clone, Debug)]
pub struct Settings {
    /// What the engine's caches, queues and buffers may hold together.
    pub memory_bytes: u64,
    /// Holds each cache below its share of that.
    pub most_cache_bytes: u64,
    /// Partitions of a tree in which many streams are opened, unless twice the number of ingest nodes is more.
    pub partitions: u16,
    /// A tree gains partitions when their average work in a second passes this: about 450,000 nodes of 67
    /// bytes, which is half of what one can take. It is measured over `growth_period`.
    pub partition_work: u64,
    pub growth_period: Duration,
    /// How many of a bank's stream numbers are given out. The lowest are not, so that no id looks like a key.
    pub bank_streams: u32,

    /// A block is the unit of a read: about 25 KB of events at 67 bytes a node.
    pub block_nodes: usize,
    pub block_bytes: usize,
    /// Keeps the head of a block small when every node has its parent elsewhere.
    pub block_topology_bytes: usize,
    pub page_rows: usize,
    /// A file is written by one request, and one object serves only so many reads a second.
    pub file_bytes: usize,
    /// A run's file has excerpts of its rarest kinds, up to one event for this many nodes. An event with its
    /// ancestry takes about two nodes' bytes.
    pub rare_kinds_share: usize,
    /// The most that a file's excerpts decode to: three times what they take where nodes are of the usual size.
    pub excerpt_bytes: usize,
    pub table: TableSettings,

    /// The time between two slots of a light log. A busy one waits a third of it. Requests fall and acknowledgements slow down as it grows.
    pub commit_interval: Duration,
    /// Batches join a slot until it is this big.
    pub slot_bytes: usize,
    /// A log gets a checkpoint of each so many slots. An heir reads the checkpoints, and then up to so many slots.
    pub checkpoint_slots: u64,
    /// A reader that wants one partition of a checkpoint reads this much.
    pub checkpoint_page_bytes: u32,
    /// How long a batch that arrives early waits for those before it.
    pub gap_wait: Duration,
    /// An owner forgets a stream, and a node a tree, that nobody has used for this long.
    pub idle_after: Duration,

    /// A busy log is merged when it holds this much, and its run is full at once.
    pub log_bytes: u64,
    /// How long a log waits to be merged when it has woken up or fallen silent.
    pub merge_interval: Duration,
    /// How long one waits that is on its way to a full run.
    pub light_merge_interval: Duration,
    /// How long one waits that would make only a small run, unless it falls silent.
    pub longest_merge_wait: Duration,
    /// Runs of one size tier that are merged into one.
    pub merge_fan_in: usize,
    /// Runs under this size form the lowest tier.
    pub smallest_tier_bytes: u64,
    /// A run of this many bytes or files is merged no more, and leaves the manifest for the archive.
    pub full_run_bytes: u64,
    pub full_run_files: usize,
    /// It stays until this much has followed it, since the newest nodes are found a round sooner there.
    pub recent_run_bytes: u64,
    /// Appends to a partition get 429 once its log or its recent runs pass any of these four.
    pub backlog_slots: usize,
    pub backlog_bytes: u64,
    pub backlog_runs: usize,
    pub backlog_files: usize,
    /// The same for the unmerged pieces of all an owner's partitions. It has them merged from half as many on.
    pub backlog_pieces: usize,
    /// How long a replaced file stays, so that running queries need not look for its replacement.
    pub collection_grace: Duration,
    /// The most pieces of ballast, which a drop deletes to make room in a full store.
    pub ballast_pieces: u64,
    /// Whether it keeps and heeds the punch card, for drops that the ballast is too small for. The server sets it.
    pub has_punch_card: bool,
    /// How much older a copy may be that the store fails over to. A delete on its way lands in that copy, so a
    /// partition's garbage stays for this long too. Zero says that there is none. The server sets it.
    pub replica_lag: Duration,
    /// Gives up lost appends unasked, so that trees serve again seconds after a failover. It is off because it also gives
    /// up objects that could have been put back. Turn it on where failovers are unattended. See journal/log-recovery.md.
    pub auto_recover: bool,
    /// So often, a busy partition's next so many objects are listed in search of orphans.
    pub orphan_search_interval: Duration,
    pub orphan_search_objects: usize,

    pub runs: RunSettings,
    /// Replaces even the sound spans of earlier releases with runs, which take less room where paths interleave. It is off because
    /// old blocks have no promotions, so their cells can be giant and their paths slower. Turn it on to measure that, or before
    /// a release that no longer reads spans. See journal/from-spans-to-runs.md.
    pub replaces_spans: bool,
    /// The skiptree's levels that formats 3 to 10 stored as spans, and then the one whose nodes group the rows of the highest.
    /// The third is also the level of the cells' tops.
    pub stored_levels: [u32; 4],
    /// The time between two windows of a busy tree.
    pub window_interval: Duration,

    /// A node that meets a tree of up to this size reads its runs whole, side by side.
    pub small_tree_bytes: u64,
    /// A leaf's head is read with up to so many before it. No path has many more blocks below its marked anchor.
    pub heads_with_leaf: usize,
    /// A manifest in use is reread this often.
    pub manifest_refresh: Duration,
    /// A tree's descriptor is trusted this long, so that reads stop within 10 s of a drop.
    pub descriptor_lifetime: Duration,
    /// How often a node lets go of what is idle, and looks whether a sweep is due.
    pub housekeeping_interval: Duration,

    /// A store request may go this long without progress.
    pub store_deadline: Duration,
    /// A lookup that finds no room on the link in this time is refused.
    pub lookup_wait: Duration,
    /// The levels are built past an object only once its reads have failed their checksums for this long.
    pub damage_patience: Duration,
    /// Each holds a connection and its reply, or about 100 KB.
    pub store_reads_in_flight: usize,
    /// The store is known to take one write a second to a name. Otherwise a 429 tells.
    pub one_write_a_second: bool,
    /// Of one query, so that a path with no levels leaves reads to the others.
    pub lookups_in_flight: usize,
    /// An append is offered to whichever node owns its partition for this long.
    pub route_deadline: Duration,
    pub query_deadline: Duration,
    /// A question under a node that would scan this many events, which takes about a second, first tries for this
    /// many rounds to walk down the subtree.
    pub subtree_scan_events: u64,
    pub subtree_rounds: usize,
    /// A tree's table of bugs takes in new nodes once they are this many: about 20 files, or 5 s at full rate.
    pub bug_table_nodes: u64,
    /// A pruning that needs more parents from older runs moves their ids to the store. They take a 25th of the memory.
    pub unspilled_parents: usize,
}

/// The sizes of the runs that are sorted by cell.
#[derive(Clone, Copy, Debug)]
pub struct RunSettings {
    /// A window takes about so much of the logs, and at most a share of the node's memory.
    pub window_bytes: u64,
    /// Less than this waits longer for its window the more trees a node works on, up to `longest_wait`.
    pub least_window_bytes: u64,
    pub longest_wait: Duration,
    /// So many runs of one tier are merged into one.
    pub fan_in: usize,
    /// A merge is cut into jobs that each read about this much.
    pub merge_bytes: u64,
    /// Pages, chains and crowds are so small that a few hundred nodes have them all.
    pub has_tiny_cells: bool,
}

/// The sizes of a table of rows.
#[derive(Clone, Copy, Debug)]
pub struct TableSettings {
    /// A lookup reads and decodes one page: about 10 KB.
    pub page_rows: usize,
    /// A cold lookup reads a file's whole filter, of up to 3 bytes a row.
    pub file_rows: usize,
    /// Reading a file of this size whole takes a millisecond or two longer than its index, and saves a round.
    pub whole_file_bytes: u64,
    /// A cold lookup reads a whole list, of about 30 bytes an entry.
    pub list_entries: usize,
    /// For runs that do not fill a file, and for the others.
    pub small: Tiers,
    pub large: Tiers,
    /// How many files or lists of one run the root names.
    pub root_segments: usize,
    /// A job that has written this much leaves the rest of its merge to the next.
    pub merge_bytes: u64,
    /// A merge reads no more than so many rows ahead, in all its inputs together.
    pub ahead_rows: u64,
    /// Longer runs have no filters.
    pub filtered_rows: u64,
}

/// So many `runs` of one size tier are merged, and each tier's runs are `growth` times the last one's.
#[derive(Clone, Copy, Debug)]
pub struct Tiers {
    pub runs: usize,
    pub growth: u64,
}

/// How a role divides [`Settings::memory_bytes`]. What is left over is slack for the allocator.
pub struct Shares {
    pub heads: u64,
    pub parents: u64,
    pub indexes: u64,
    pub bodies: u64,
    pub spans: u64,
    pub parts: u64,
    pub queries: u64,
    pub appends: u64,
    /// Slots that their owner keeps for their merge.
    pub logs: u64,
    pub merges: u64,
    pub levels: u64,
}

impl Shares {
    /// For the pages of runs that are being encoded. It is within what the other shares leave of every role's memory.
    pub fn decoded_pages(&self) -> u64 {
        self.spans / 2
    }

    /// For what queries are reading and holding of the runs. The cache has most of that too, and the rest fits likewise.
    pub fn climbs(&self) -> u64 {
        (self.queries / 4 * 3).max(2 * MIB)
    }
}

impl Settings {
    /// A third of it keeps the p99 of a busy log's acknowledgements under 0.25 s on S3.
    pub const DEFAULT_COMMIT_INTERVAL_MS: u64 = 140;
    /// What S3's Replication Time Control and Google's turbo replication aim at.
    pub const DEFAULT_REPLICA_LAG_S: u64 = 900;

    /// Production settings for a process that may use `bytes` in all. A quarter is left to the server.
    pub fn for_memory(bytes: u64) -> Self {
        Settings {
            memory_bytes: bytes / 4 * 3,
            most_cache_bytes: u64::MAX,
            partitions: 8,
            partition_work: 128 * MIB,
            growth_period: Duration::from_secs(15),
            bank_streams: super::id::STREAMS - 1024,
            block_nodes: rootline_protocol::BLOCK_NODES,
            block_bytes: rootline_protocol::BLOCK_BYTES,
            block_topology_bytes: 8 << 10,
            page_rows: 1024,
            file_bytes: 16 << 20,
            rare_kinds_share: 64,
            excerpt_bytes: 4 << 20,
            table: TableSettings {
                page_rows: 256,
                file_rows: 1 << 17,
                whole_file_bytes: 128 << 10,
                list_entries: 8192,
                small: Tiers { runs: 4, growth: 4 },
                large: Tiers { runs: 2, growth: 8 },
                root_segments: 32,
                merge_bytes: 256 * MIB,
                ahead_rows: u64::MAX,
                filtered_rows: u64::MAX,
            },
            commit_interval: Duration::from_millis(Settings::DEFAULT_COMMIT_INTERVAL_MS),
            slot_bytes: 8 << 20,
            checkpoint_slots: 32,
            checkpoint_page_bytes: 256 << 10,
            gap_wait: Duration::from_secs(2),
            idle_after: Duration::from_secs(120),
            log_bytes: 32 * MIB,
            merge_interval: Duration::from_secs(2),
            light_merge_interval: Duration::from_secs(10),
            longest_merge_wait: Duration::from_secs(60),
            merge_fan_in: 8,
            smallest_tier_bytes: 4 * MIB,
            full_run_bytes: 12 * MIB,
            recent_run_bytes: 80 * MIB,
            full_run_files: 24,
            backlog_slots: 2048,
            backlog_bytes: 512 * MIB,
            backlog_runs: 96,
            backlog_files: 768,
            backlog_pieces: (bytes / 5 / PIECE_BYTES).min(MOST_PIECES) as usize,
            collection_grace: Duration::from_secs(12),
            ballast_pieces: 17,
            has_punch_card: false,
            replica_lag: Duration::ZERO,
            auto_recover: false,
            orphan_search_interval: Duration::from_secs(60),
            orphan_search_objects: 2000,
            replaces_spans: false,
            runs: RunSettings {
                window_bytes: 512 * MIB,
                least_window_bytes: 16 * MIB,
                longest_wait: Duration::from_secs(300),
                fan_in: 16,
                // A job holds the file that it writes, and about twice as much that it reads and decodes.
                merge_bytes: (bytes / 16).clamp(4 * MIB, 192 * MIB),
                has_tiny_cells: false,
            },
            stored_levels: [8, 10, 14, 17],
            window_interval: Duration::from_millis(3500),
            small_tree_bytes: 4 * MIB,
            heads_with_leaf: 80,
            manifest_refresh: Duration::from_secs(1),
            descriptor_lifetime: Duration::from_secs(6),
            housekeeping_interval: Duration::from_millis(500),
            store_deadline: STORE_DEADLINE,
            lookup_wait: COMMAND_DEADLINE,
            damage_patience: Duration::from_secs(300),
            store_reads_in_flight: (bytes / MIB).clamp(64, 2048) as usize,
            one_write_a_second: false,
            lookups_in_flight: 256,
            route_deadline: Duration::from_secs(5),
            query_deadline: Duration::from_secs(120),
            subtree_scan_events: 1_000_000,
            subtree_rounds: 32,
            bug_table_nodes: 8_000_000,
            unspilled_parents: (bytes / 512) as usize,
        }
    }

    /// For a command, which has no client that could try again.
    pub fn for_command(bytes: u64) -> Self {
        Settings { lookup_wait: Duration::MAX, ..Settings::for_memory(bytes) }
    }

    /// Thresholds so low that a few hundred nodes fill many blocks, files and tiers.
    pub fn tiny() -> Self {
        Settings {
            partitions: 2,
            bank_streams: 16,
            block_nodes: 8,
            block_bytes: 1024,
            block_topology_bytes: 256,
            page_rows: 8,
            file_bytes: 2048,
            rare_kinds_share: 2,
            subtree_scan_events: 20,
            subtree_rounds: 6,
            table: TableSettings {
                page_rows: 4,
                file_rows: 16,
                whole_file_bytes: 256,
                list_entries: 8,
                root_segments: 4,
                merge_bytes: 16 << 10,
                ..Settings::for_memory(0).table
            },
            slot_bytes: 2048,
            checkpoint_slots: 4,
            checkpoint_page_bytes: 512,
            idle_after: Duration::from_secs(10),
            damage_patience: Duration::from_secs(5),
            merge_interval: Duration::from_millis(300),
            light_merge_interval: Duration::from_millis(500),
            longest_merge_wait: Duration::from_millis(500),
            merge_fan_in: 2,
            smallest_tier_bytes: 1024,
            log_bytes: 2048,
            full_run_files: 3,
            recent_run_bytes: 0,
            collection_grace: Duration::ZERO,
            ballast_pieces: 0,
            runs: RunSettings {
                window_bytes: 16 << 10,
                least_window_bytes: 1024,
                longest_wait: Duration::from_secs(2),
                fan_in: 3,
                merge_bytes: 8 << 10,
                has_tiny_cells: true,
            },
            stored_levels: [2, 4, 6, 7],
            window_interval: Duration::from_millis(500),
            small_tree_bytes: 0,
            heads_with_leaf: 4,
            unspilled_parents: 2,
            ..Settings::for_memory(256 * MIB)
        }
    }

    /// Work on less than this costs requests more than time.
    pub fn small_run_bytes(&self) -> u64 {
        self.file_bytes as u64 / 4
    }

    /// A manifest that was read longer ago is stale.
    pub fn manifest_lifetime(&self) -> Duration {
        3 * self.manifest_refresh
    }

    pub fn shares(&self, role: Role) -> Shares {
        let percents: [u64; 11] = match role {
            // Less would not hold the logs of a few partitions, so a small node merges only when no compact node does.
            Role::Ingest if self.memory_bytes >= 100 * self.full_run_bytes => {
                [3, 20, 4, 2, 1, 2, 8, 23, 9, 17, 0]
            }
            Role::Ingest => [8, 20, 5, 2, 1, 4, 19, 23, 0, 12, 0],
            Role::Query => [12, 0, 5, 4, 3, 43, 26, 5, 0, 0, 0],
            Role::Compact => [2, 0, 8, 1, 1, 1, 5, 1, 0, 24, 41],
        };
        // A parent that is not in memory costs a read, and an owner's other needs do not grow with its tree.
        let spare = if role == Role::Ingest { self.memory_bytes.saturating_sub(3072 * MIB) / 2 } else { 0 };
        let [heads, parents, indexes, bodies, spans, parts, queries, appends, logs, merges, levels] =
            percents.map(|p| (self.memory_bytes - spare) / 100 * p);
        let overhead_percent =
            if role == Role::Query { (100 * QUERY_OVERHEAD / self.memory_bytes.max(1)).min(60) } else { 0 };
        let [heads, parents, indexes, bodies, spans, parts] =
            [heads, parents + spare, indexes, bodies, spans, parts]
                .map(|bytes| (bytes / 100 * (100 - overhead_percent)).min(self.most_cache_bytes));
        Shares { heads, parents, indexes, bodies, spans, parts, queries, appends, logs, merges, levels }
    }
}

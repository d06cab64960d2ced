//! The numbers that ingest and the jobs go by. `journal/levels-by-cell.md` says what each gains.

use crate::skiptree::Levels;

/// All but the first two may change at any time, since no reader depends on them.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    pub levels: Levels,
    /// The nodes of this level of the skiptree are tops.
    pub top_level: u32,

    /// A cell is crowded if it gains more nodes in a second. Each owner counts its own, so it gets its share of this.
    pub crowd: u32,
    /// So many nodes for each step in depth do not count. A cell that is no wider ends before it is giant. It is shared likewise.
    pub narrow_width: u32,
    /// A parent is stale after so many seconds...
    pub stale_seconds: u64,
    /// ...and old after so many. By then a merge has decided whether to keep it.
    pub old_seconds: u64,
    /// A path earns one promotion in so many nodes.
    pub promotion_nodes: u32,
    /// It may save up so many.
    pub saved_promotions: u32,
    /// So many of those are only for crowds.
    pub reserved_promotions: u32,

    /// A node with more bytes is left in its block. It is worth a read of its own, and too much to move in every merge.
    pub huge_node_bytes: usize,
    /// Short chains share a page, up to so many nodes.
    pub shared_page_nodes: usize,
    /// A chain of so many nodes gets pages of its own, which later merges move without decoding them.
    pub long_chain: usize,
    /// A chain of so many nodes is stored as a copy, by the first job that sees it so long.
    pub copied_chain: usize,
    /// Whether a copy has each common kind once more, for the queries that want only that.
    pub repeats_kinds: bool,
    /// A page of routes ends after so many bytes, before it is compressed.
    pub route_page_bytes: usize,
    /// A climb reads all of a cell's routes in a file at once, if they have at most so many bytes.
    pub whole_routes_bytes: u32,

    /// A side branch that has ended loses its last so many blocks.
    pub dead_end_blocks: u8,
    /// A cell with more nodes in a merge's runs is giant. It keeps only the paths to its pinned nodes...
    pub giant_nodes: usize,
    /// ...and to about so many of its newest.
    pub giant_tips: usize,

    /// A merge reads about so many bytes at a time.
    pub read_bytes: usize,
    /// The memory for one cell's nodes. A cell that takes more is written in parts.
    pub part_bytes: usize,
    /// A merge ends a file once that takes so much memory.
    pub file_bytes: usize,
    /// A page of any form ends once its payloads have so many bytes.
    pub page_bytes: usize,
}

impl Rules {
    pub fn new(levels: Levels) -> Rules {
        Rules {
            levels,
            top_level: 14,
            crowd: 40_000,
            narrow_width: 128,
            stale_seconds: 8,
            old_seconds: 80,
            promotion_nodes: 4096,
            saved_promotions: 40,
            reserved_promotions: 8,
            huge_node_bytes: 1 << 20,
            shared_page_nodes: 512,
            long_chain: 192,
            copied_chain: 2048,
            repeats_kinds: true,
            route_page_bytes: 32 << 10,
            whole_routes_bytes: 8 << 20,
            dead_end_blocks: 8,
            giant_nodes: 3_000_000,
            giant_tips: 4096,
            read_bytes: 32 << 20,
            part_bytes: 1 << 30,
            file_bytes: 1 << 30,
            page_bytes: 4 << 20,
        }
    }
}

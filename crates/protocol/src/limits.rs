//! The documented limits. Input past one is refused with `too_large`, never trimmed.

pub const BATCH_NODES: usize = 65_536;
/// Of a batch's decoded keys and events, and of its Arrow buffers once decompressed.
pub const BATCH_BYTES: usize = 64 << 20;
/// Of an append as sent. It leaves room for JSON's names, escapes and base64 around a full batch.
pub const REQUEST_BYTES: usize = 256 << 20;
pub const BODY_BYTES: usize = 4 << 20;
pub const NODE_EVENTS: usize = 65_536;
pub const KEY_BYTES: usize = 1024;
pub const KIND_BYTES: usize = 255;
/// A tree's description lists the first so many by name. The tree may have any number.
pub const LISTED_KINDS: usize = 65_536;
pub const STREAM_BATCHES_IN_FLIGHT: usize = 16;
/// A longer wait for parents ends then, so that the answer comes before a client gives the request up.
pub const PARENT_WAIT: std::time::Duration = std::time::Duration::from_secs(20);
pub const STREAM_IDS: u64 = 4_000_000_000;
pub const PATH_NODES: u32 = 10_000_000;
pub const PARTITIONS: u16 = 512;
pub const SEARCH_PAGE_NODES: usize = 100_000;
pub const COMMON_ANCESTOR_IDS: usize = 1000;
pub const HELD_PATHS: usize = 8;
/// Of a query's text.
pub const SQL_BYTES: usize = 256 << 10;
pub const REGEX_BYTES: usize = 4096;
/// Of a regular expression once it is compiled.
pub const COMPILED_REGEX_BYTES: usize = 1 << 20;
/// The ids or keys of a union of paths, and the nodes that the keys name.
pub const UNION_PATHS: usize = 10_000;
pub const UNION_REQUEST_BYTES: usize = 4 << 20;
/// The crashes that one call for bugs goes through, where the table of bugs does not have them yet.
pub const UNTABLED_CRASHES: u64 = 500_000_000;
/// The kinds whose outcomes one call counts.
pub const OUTCOME_KINDS: usize = 64;
/// The keys or ids of one lookup. Its body may be as large as a union's.
pub const LOOKUP_NAMES: usize = 65_536;
/// Nodes that one key lookup may return.
pub const KEY_MATCHES: usize = 1_000_000;
/// A project's rules for signatures.
pub const RULES: usize = 32;
/// Of a mark's link.
pub const LINK_BYTES: usize = 2048;
/// Of a project's marks and rules together, as stored. A mark with a link takes about 100.
pub const PROJECT_BYTES: usize = 4 << 20;
/// In `also_preceded_by` and `also_not_preceded_by` together.
pub const FURTHER_CONDITIONS: usize = 8;

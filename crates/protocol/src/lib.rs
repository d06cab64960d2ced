//! Rootline's public contract, shared by servers and clients: what a node is, the limits, the errors,
//! and how each travels as JSON or Arrow.

mod append;
mod arrow;
mod bugs;
mod causes;
mod collector;
mod compact_batch;
pub mod compression;
mod copied;
mod error;
pub mod headers;
pub mod held;
pub mod hex;
pub mod identity;
pub mod json;
pub mod limits;
mod meanings;
mod nodes;
mod pattern;
mod payloads;
mod query;
pub mod query_string;
pub mod reply;
mod reports;
mod retention;
mod rules;
mod scope;
mod signature;
pub mod sql;
mod surveys;
pub mod varint;

pub use append::{
    Declared, declared_size, decode_arriving_json, decode_batch, decoded_size, encode_batch,
    encode_compressed_batch, receive_batch,
};
pub use bugs::{Bug, Bugs, BugsQuery, Mark, MarkQuery, Project, ProjectRevision, RuleList, Status, Trend};
pub use causes::{Cause, CauseEvent, Causes, CausesQuery};
pub use compact_batch::{BLOCK_BYTES, BLOCK_NODES, Received};
pub use copied::{COPIED_IDS, CopiedIds, FOREIGN_IDS};
pub use error::{Code, Error, Result};
pub use meanings::{ALL_CRASHES, ALL_FAULTS, Meaning, Meanings};
pub use nodes::{Batch, NodeId, Rows};
pub use pattern::Pattern;
pub use payloads::{Event, Payload, Payloads, RawEvent};
pub use query::{ChildrenQuery, CountsQuery, EventFilter, ExportQuery, Format, GroupBy, Keys, Leaves};
pub use query::{OutcomesQuery, PathQuery, PathsQuery, Precedence, SearchQuery, Selection};
pub use reports::{
    ClusterStatus, CommonAncestor, LevelStatus, MemberStatus, PartitionStatus, PathSummary, RecoveryStatus,
    Role,
};
pub use reports::{SearchPage, StoreCost, TreeDescription, TreeStatus};
pub use retention::{Keep, Policy, PruneRequest, PruneResult, PruneStatus, TreeState};
pub use rules::{copies_target, copies_tree, parse_id, validate_node, validate_tree_name};
pub use scope::Trees;
pub use signature::{Naming, Rule, Rules, Signature, Steps, lines};
pub use surveys::{Counts, ExportPlan, Fork, Group, Outcomes, TurningPoint};

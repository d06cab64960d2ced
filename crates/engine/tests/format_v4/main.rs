//! `bucket/` holds a tree that format 4 began, with named streams, two epochs in each log, keys that lie apart,
//! an archive, the levels and a backup. If a test here fails, the change broke stored data. Never write a
//! released bucket again.

#[path = "../format_v1/answers.rs"]
mod answers;
#[path = "../format_v1/cluster.rs"]
mod cluster;
#[allow(dead_code, reason = "this tree does not start from that of format 1")]
#[path = "../format_v1/model.rs"]
mod model;
mod suite;

use rootline_protocol::NodeId;

const WRITERS_SEED: u64 = 5000;
/// The first ids of the streams that have names.
const STREAMS: [NodeId; 3] = [5962765876675017680, 5944751478165535696, 5962765880969984976];
/// Taken before the second owner's appends.
const SINCE: &str = "s2bDcsIOlg_LOAQI0Ncuwr8-T6aGjbhbb3kM";

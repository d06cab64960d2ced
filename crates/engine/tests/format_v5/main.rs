//! `bucket/` holds the tree of `format_v4` as format 5 writes it, with the second records that show a loss.
//! If a test here fails, the change broke stored data. Never write a released bucket again.

#[path = "../format_v1/answers.rs"]
mod answers;
#[path = "../format_v1/cluster.rs"]
mod cluster;
#[allow(dead_code, reason = "this tree does not start from that of format 1")]
#[path = "../format_v1/model.rs"]
mod model;
#[path = "../format_v4/suite.rs"]
mod suite;

use rootline_protocol::NodeId;

const WRITERS_SEED: u64 = 10300;
/// The first ids of the streams that have names.
const STREAMS: [NodeId; 3] = [8052436082333778272, 8034421683824296288, 8052436086628745568];
/// Taken before the second owner's appends.
const SINCE: &str = "sw9rciM-Oj9oWAjQ1op2C7dDD5qhUfAtCmA";

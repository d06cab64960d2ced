//! Says why a plan cannot be added to a tree, and what to do.

use std::fmt;

use rootline_protocol::NodeId;

use super::respelled::Respelled;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Difference {
    Key,
    Events,
    Parent,
}

pub enum Why {
    /// It has the saved node's birth or id.
    SameNode(Difference),
    SameKey(Difference),
    /// Several saved nodes have its key, events and parent.
    SharedKey,
    LooksAlike(Lack),
}

/// What would tell two nodes apart.
pub enum Lack {
    SourcesBirth,
    SavedBirth,
    /// The saved node has not even a recorded id, by which an export could give it its birth.
    SavedId,
    /// The saved node has no record, in a tree that may be older than records.
    Record,
}

#[derive(Debug)]
pub struct Refusal(String);

impl Refusal {
    /// `key` and `id` are those of the plan's node.
    pub fn new(tree: &str, saved: NodeId, key: Option<String>, id: Option<NodeId>, why: Why) -> Refusal {
        let (key, id) = (key.unwrap_or_default(), id.unwrap_or_default());
        let shown = format!("as `rootline path {tree} --id {saved} --last 2 --nodes all` shows");
        Refusal(match why {
            Why::SameNode(difference) => format!(
                "{tree} already has the source's node {id} with {difference}, {shown}. Saved nodes never change: export \
                 and read it with the options that were used before, such as --kinds and --under, or use another target"
            ),
            Why::SameKey(difference) => format!(
                "{tree} already has the key {key:?} with {difference}, {shown}. Saved nodes never change: read the file \
                 with the options that it was imported with, give a changed node a new key, or import into another tree"
            ),
            Why::SharedKey => format!(
                "several nodes of {tree} have the key {key:?} with the same events and parent, such as {saved}, and \
                 cannot be told apart. Give the file rows for a saved node below the right one"
            ),
            Why::LooksAlike(lack) => {
                let cure = match lack {
                    Lack::SourcesBirth => {
                        "The source's birth is unknown: export anew the tree that it was appended to, or"
                    }
                    Lack::SavedBirth => {
                        "The saved one's birth is unknown: first import a new export of its source, or"
                    }
                    Lack::Record => {
                        "A release before 0.8.0 may have imported the saved one, and kept no record, so"
                    }
                    Lack::SavedId => "The saved one came without a tree's id, as from an edge list, so",
                };
                format!(
                    "the source's node {id} and node {saved} of {tree} look alike, and cannot be told apart. {cure} use \
                     another target. If they are two nodes, add --source same for the tree that the saved nodes came \
                     from, or --source unrelated for a tree that shares no node with them"
                )
            }
        })
    }

    pub fn lost_records(tree: &str, records_tree: &str, nodes: u64) -> Refusal {
        Refusal(format!(
            "a recovery or a pruning has given up records of imports and copies, as `rootline status {records_tree}` shows. No record \
             says where {nodes} of the nodes of {tree} came from, so they could be added twice. Use another target, or \
             restore {tree} from a backup from before the loss. If the source has none of those nodes, add --source unrelated"
        ))
    }

    pub fn respelled(tree: &str, Respelled { id, saved_key, new_key }: &Respelled) -> Refusal {
        let new_key = new_key.as_ref().map_or("no key".into(), |key| format!("the key {key:?}"));
        Refusal(format!(
            "{tree} already has the key {saved_key:?} on node {id}, and the file has a node with the same parent and \
             events and {new_key}. If that is the same node, spell its key as it was saved. If not, put both in the file"
        ))
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Difference::Key => "another key",
            Difference::Events => "other events",
            Difference::Parent => "another parent",
        })
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Refusal {}

//! Asks the tree for a lost parent's key before its children are refused, since any machine may have sent it again.

use rootline_protocol::{Error, limits};
use rustc_hash::FxHashSet;
use tokio::time::sleep;

use super::{RETRY, Sender, Unsendable, Why};

/// They fit a look-up even if each byte is escaped.
const KEYS_AT_ONCE: usize = limits::UNION_REQUEST_BYTES / 8 / limits::KEY_BYTES;

impl Sender {
    /// It outlasts an outage.
    pub(super) async fn seek_lost_parents(&self, nodes: &mut [Unsendable]) {
        let orphans = nodes.iter().filter(|it| matches!(it.why, Why::NoParent)).map(|it| it.node.get());
        let keys = FxHashSet::from_iter(orphans.filter_map(|node| node.parent_key).map(String::from));
        let mut are_back = FxHashSet::default();
        for keys in Vec::from_iter(keys).chunks(KEYS_AT_ONCE) {
            let found = loop {
                let found = self.client.find_keys(&self.numbering.tree, keys.to_vec()).await;
                if !found.as_ref().is_err_and(Error::is_retryable) {
                    break found;
                }
                sleep(RETRY).await;
            };
            let is_back = |index: usize| {
                // After a final error the children wait, and the keeper's own look-up judges it.
                found.as_ref().map_or(true, |ids| ids[index].iter().any(|id| !self.lost_parents.contains(id)))
            };
            are_back.extend((0..keys.len()).filter(|&index| is_back(index)).map(|index| keys[index].clone()));
        }
        for orphan in nodes.iter_mut().filter(|it| matches!(it.why, Why::NoParent)) {
            if orphan.node.get().parent_key.is_some_and(|key| are_back.contains(key)) {
                orphan.why = Why::ParentIsBack;
            }
        }
    }
}

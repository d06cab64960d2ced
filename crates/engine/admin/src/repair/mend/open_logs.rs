//! Ends a log whose record of acknowledgements or whose writer's witness is damaged. The fence takes the place of those.

use rootline_protocol::Result;

use crate::base::fault::Fault;
use crate::catalog::Tree;
use crate::format::record::Count;
use crate::repair::fencing::fence_open_log;
use crate::verify::logs::{faults, open_logs, witnesses};

/// Returns what it has done.
pub async fn repair(tree: &Tree) -> Result<Vec<String>> {
    let mut done = Vec::new();
    for (number, open) in open_logs(tree) {
        let mut damage = faults(tree, open).await?;
        damage.retain(|fault| matches!(fault, Fault::Damaged(_)));
        if !damage.is_empty() {
            // Its node's next log has the same birth. That only has to be there, and the lowest count stands in for nothing.
            for [birth, _] in witnesses(tree, open.log) {
                tree.storage.store.mend(&birth, &Count::ONE).await?;
            }
            fence_open_log(&tree.partition(number)).await?;
        }
        done.extend(
            damage.iter().map(|fault| format!("{fault}; its log has been ended, and no longer needs it")),
        );
    }
    Ok(done)
}

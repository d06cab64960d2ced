//! Ends a log whose record of acknowledgements or whose writer's witness is damaged. The fence takes the place of those.

use rootline_protocol::Result;

use crate::base::fault::Fault;
use crate::catalog::Tree;
use crate::format::names::ACKS;
use crate::format::record::Count;
use crate::repair::fencing::fence_open_log;
use crate::verify::logs::{faults, open_logs, witnesses};

/// Returns what it has done, and whether a damaged record may have been all that showed the loss of a log's last slots.
pub async fn repair(tree: &Tree) -> Result<(Vec<String>, bool)> {
    let (mut done, mut may_hide_a_loss) = (Vec::new(), false);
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
        if damage.iter().any(|fault| matches!(fault, Fault::Damaged(key) if key.starts_with(ACKS))) {
            may_hide_a_loss = true;
            done.push(
                "appends may be lost: if the store has also lost that log's last slots, only the damaged record \
                 could show it. Have the writers check their last nodes"
                    .to_owned(),
            );
        }
    }
    Ok((done, may_hide_a_loss))
}

//! Writes small records and copies of slots again, from the objects that repeat them.

use rootline_protocol::Result;

use crate::base::fault::Fault;
use crate::catalog::{Tree, note_name};
use crate::verify::records::{Flaw, Remedy, flaws};

/// Returns what it has done. A log's end cannot be found until its watermark is mended, so it looks again.
pub async fn repair(tree: &Tree) -> Result<Vec<String>> {
    let (store, mut done) = (&tree.storage.store, Vec::new());
    for _ in 0..2 {
        for Flaw { problem, remedy } in flaws(tree, true).await? {
            match remedy {
                Some(Remedy::Write(path, found, sound)) => {
                    let is_lost = matches!(found.content, Err(Fault::Missing(_)));
                    if !is_lost && store.find_broken(&path).await?.is_none() {
                        continue;
                    }
                    store.replace_unless_changed(&path, found, sound).await?;
                }
                Some(Remedy::NoteName) => note_name(&tree.storage, &tree.name, tree.id).await?,
                None => continue,
            }
            done.push(format!("{problem}; it has been written again"));
        }
        if done.is_empty() {
            break;
        }
    }
    Ok(done)
}

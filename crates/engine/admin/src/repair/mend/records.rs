//! Writes small records and copies of slots again, from the objects that repeat them.

use rootline_macros::boxed;
use rootline_protocol::Result;

use crate::base::fault::Fault;
use crate::catalog::{Tree, note_name};
use crate::store::Store;
use crate::verify::records::{Flaw, Remedy, flaws};

/// Returns what it has done.
#[boxed]
pub async fn repair(tree: &Tree) -> Result<Vec<String>> {
    let (flaws, mut done) = (flaws(tree, true).await?, Vec::new());
    if let Some(flaw) = flaws.iter().find(|flaw| matches!(flaw.remedy, Some(Remedy::NoteName))) {
        note_name(&tree.storage, &tree.name, tree.id).await?;
        done.push(format!("{}; it has been written again", flaw.problem));
    }
    done.extend(repair_each(&tree.storage.store, flaws, false).await?);
    Ok(done)
}

/// Those of which the sound bytes are known.
pub async fn repair_each(store: &Store, flaws: Vec<Flaw>, dry_run: bool) -> Result<Vec<String>> {
    let mut done = Vec::new();
    for Flaw { problem, remedy } in flaws {
        let Some(Remedy::Write(path, found, sound)) = remedy else { continue };
        let is_lost = matches!(found.content, Err(Fault::Missing(_)));
        if dry_run {
            done.push(format!("{problem}; it would be written again"));
        } else if is_lost || store.find_broken(&path).await?.is_some() {
            store.replace_unless_changed(&path, found, sound).await?;
            done.push(format!("{problem}; it has been written again"));
        }
    }
    Ok(done)
}

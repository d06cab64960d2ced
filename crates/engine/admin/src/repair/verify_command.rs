//! `rootline verify`: checks a tree, and with `--repair` mends it first.

use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::{Result, Role};

use super::{derived_runs, mend};
use crate::base::{Environment, Settings, Trace};
use crate::catalog::{Catalog, Tree};
use crate::lsm::Storage;
use crate::verify::{Verification, as_problem, verify_primary, verify_records};

const MEMORY_BYTES: u64 = 4 << 30;

#[derive(Clone)]
pub struct VerifyOptions {
    pub repair: bool,
    /// Takes the primary data for sound, which saves reading the blocks that the levels do not repeat.
    pub levels_only: bool,
    /// Those of the levels must be the cluster's.
    pub settings: Settings,
}

impl Default for VerifyOptions {
    fn default() -> Self {
        VerifyOptions { repair: false, levels_only: false, settings: Settings::for_command(MEMORY_BYTES) }
    }
}

#[boxed]
pub async fn verify(environment: Environment, tree: &str, options: VerifyOptions) -> Result<Verification> {
    let catalog = Catalog::new(Storage::new(&environment, options.settings.clone(), Role::Ingest));
    let mut tree = match catalog.open(tree, &Trace::default()).await {
        Ok(tree) => tree,
        Err(error) => {
            return Ok(Verification { problems: vec![as_problem(error)?], ..Default::default() });
        }
    };
    loop {
        let found = verify_incarnation(environment.clone(), tree.clone(), &options).await;
        if found.as_ref().is_ok_and(|found| found.problems.is_empty() && found.level_problems.is_empty()) {
            return found;
        }
        // A pruning may have replaced it meanwhile.
        match catalog.reopen(&tree.name, &Trace::default()).await {
            Ok(pruned) if pruned.id != tree.id && pruned.descriptor().is_or_was(tree.id) => tree = pruned,
            _ => return found,
        }
    }
}

async fn verify_incarnation(
    environment: Environment,
    tree: Arc<Tree>,
    options: &VerifyOptions,
) -> Result<Verification> {
    let mut found = Verification::default();
    if !options.levels_only {
        let mut repairs = Vec::new();
        if options.repair {
            // The check names any obstacle.
            repairs = [mend::logs(&tree, false).await?.done, mend::copies(&tree).await?].concat();
        }
        found = verify_primary(&tree).await?;
        let remade = if options.repair { mend::runs(&tree, &found.problems).await? } else { Vec::new() };
        if !remade.is_empty() {
            found = verify_primary(&tree).await?;
        }
        found.repairs = [repairs, remade].concat();
    }
    if found.problems.is_empty() {
        // guard repair-only-when-asked: `options.repair` -> `true`
        derived_runs::verify(&tree, options.repair.then_some(&*environment.peers), &mut found).await?;
    }
    if !options.levels_only {
        verify_records(&tree, &mut found).await?;
    }
    Ok(found)
}

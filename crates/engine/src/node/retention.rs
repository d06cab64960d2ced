//! The calls that end a campaign. With `only`, a tree of another incarnation is left alone, and counts as unknown.

use std::sync::Arc;

use rootline_macros::boxed;
use rootline_protocol::{Result, validate_tree_name};

use super::Node;
use crate::base::Trace;
use crate::catalog::{Tree, unknown_tree};

impl Node {
    /// Afterwards the tree holds every append that is ever acknowledged.
    #[boxed]
    pub async fn close_tree(&self, tree: &str, only: Option<u64>) -> Result<()> {
        let tree = self.reopen(tree, only).await?;
        tree.begin_close().await?;
        tree.finish_close().await?;
        (0..tree.partition_count()).for_each(|number| self.0.outbox.nudge(&tree, Some(number)));
        self.0.storage.runtime.unless_stopped()
    }

    async fn reopen(&self, name: &str, only: Option<u64>) -> Result<Arc<Tree>> {
        validate_tree_name(name)?;
        let (descriptor, tree) = self.0.catalog.read(name, &Trace::default()).await?;
        tree.filter(|_| only.is_none_or(|id| descriptor.is_or_was(id))).ok_or_else(|| unknown_tree(name))
    }
}

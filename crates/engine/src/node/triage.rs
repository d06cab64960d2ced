//! The calls about bugs. Each takes the trees on which its caller has the right that it needs.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use rootline_protocol::{Bugs, BugsQuery, Mark, MarkQuery, Project, Result, Rule, Signature, Status, Trees};

use super::Node;
use crate::base::Trace;
use crate::catalog::{Freshness, Tree};
use crate::format::project::StoredMark;
use crate::project;

impl Node {
    pub fn bugs<'a>(
        &'a self,
        tree: &'a str,
        query: BugsQuery,
        readable: &'a Trees,
    ) -> BoxFuture<'a, Result<Bugs>> {
        Box::pin(async move {
            let (query, trace) = (&query, &Trace::default());
            let ask = |tree: Arc<Tree>| async move {
                let compare = |against| self.0.triage.bugs(tree.clone(), against, query, readable).boxed();
                match &query.against {
                    Some(name) => {
                        self.0
                            .catalog
                            .with_tree(name, Freshness::All, trace, |other| compare(Some(other)))
                            .await
                    }
                    None => compare(None).await,
                }
            };
            self.query(tree, Freshness::All, trace, ask).await
        })
    }

    pub fn mark<'a>(
        &'a self,
        tree: &'a str,
        signature: Signature,
        query: MarkQuery,
        scope: &'a Trees,
        readable: &'a Trees,
    ) -> BoxFuture<'a, Result<Mark>> {
        Box::pin(async move {
            let mark = |tree| self.0.triage.mark(tree, signature, &query, (scope, readable));
            self.query(tree, Freshness::All, &Trace::default(), mark).await.map(shown)
        })
    }

    pub fn project<'a>(&'a self, tree: &'a str, readable: &'a Trees) -> BoxFuture<'a, Result<Project>> {
        Box::pin(async move {
            let found = project::Project::of(&*self.0.catalog.reopen(tree, &Trace::default()).await?).await?;
            let marks = found.marks(readable).into_values().map(shown);
            let marks = marks.filter(|mark| mark.status != Status::None || mark.link.is_some()).collect();
            Ok(Project { name: project::name_of(tree).to_owned(), rules: found.rules, marks })
        })
    }

    /// Replaces the rules of those trees of the project that are in `scope`.
    pub fn set_rules<'a>(
        &'a self,
        tree: &'a str,
        rules: &'a [Rule],
        scope: &'a Trees,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            project::set_rules(&*self.0.catalog.reopen(tree, &Trace::default()).await?, scope, rules).await
        })
    }
}

fn shown(StoredMark { signature, status, link, tree, marked_ms, .. }: StoredMark) -> Mark {
    Mark { signature, status, link, tree, marked_ms }
}

//! The calls about bugs. `readable` is where the caller may read.

use std::sync::Arc;

use futures::future::BoxFuture;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::identity::Revision;
use rootline_protocol::{Bugs, BugsQuery, Mark, MarkQuery, Project, Result, Rule, Signature, Status, Trees};
use rootline_protocol::{Causes, CausesQuery};

use super::Node;
use crate::base::Trace;
use crate::catalog::{Freshness, Tree};
use crate::project::{self, Author};

impl Node {
    #[boxed]
    pub async fn bugs(&self, tree: &str, query: BugsQuery, readable: &Trees) -> Result<Bugs> {
        let (query, trace) = (&query, &Trace::default());
        let ask = |tree: Arc<Tree>| {
            self.against(&query.against, move |against| {
                self.0.triage.bugs(&self.0.catalog, tree.clone(), against, query, readable)
            })
        };
        self.query(tree, Freshness::All, trace, ask).await
    }

    #[boxed]
    pub async fn causes(&self, tree: &str, signature: Signature, query: CausesQuery) -> Result<Causes> {
        let (query, trace) = (&query, &Trace::default());
        let ask = |tree: Arc<Tree>| {
            self.against(&query.against, move |against| {
                self.0.triage.causes(tree.clone(), against, signature, query)
            })
        };
        self.query(tree, Freshness::All, trace, ask).await
    }

    /// Asks with the tree of this `name`, if there is a name.
    async fn against<'a, T: Send>(
        &'a self,
        name: &Option<String>,
        ask: impl Fn(Option<Arc<Tree>>) -> BoxFuture<'a, Result<T>> + Send + Sync,
    ) -> Result<T> {
        let Some(name) = name else { return ask(None).await };
        self.0.catalog.with_tree(name, Freshness::All, &Trace::default(), |other| ask(Some(other))).await
    }

    #[boxed]
    pub async fn mark(
        &self,
        tree: &str,
        signature: Signature,
        query: MarkQuery,
        author: &Author,
        readable: &Trees,
    ) -> Result<Mark> {
        let mark = |tree| self.0.triage.mark(tree, signature, &query, author, readable);
        self.query(tree, Freshness::All, &Trace::default(), mark).await
    }

    #[boxed]
    pub async fn project(&self, tree: &str, readable: &Trees) -> Result<Project> {
        let found = project::Project::of(&*self.0.catalog.reopen(tree, &Trace::default()).await?).await?;
        let marks = found.marks_for(readable).sorted_by_key(|mark| mark.signature).collect_vec();
        let marks = marks.chunk_by(|a, b| a.signature == b.signature).filter_map(project::shown);
        let marks = marks.filter(|mark| mark.status != Status::None || mark.link.is_some()).collect();
        Ok(Project { name: project::name_of(tree).to_owned(), rules: found.rules, marks })
    }

    #[boxed]
    pub async fn project_revision(&self, tree: &str) -> Result<Revision> {
        Ok(project::Project::of(&*self.0.catalog.reopen(tree, &Trace::default()).await?).await?.revision)
    }

    /// Gives the tree these rules. What that adds and removes also holds in the project's other trees of the author's.
    #[boxed]
    pub async fn set_rules(&self, tree: &str, rules: &[Rule], author: &Author) -> Result<()> {
        project::set_rules(&*self.0.catalog.reopen(tree, &Trace::default()).await?, author, rules).await
    }
}

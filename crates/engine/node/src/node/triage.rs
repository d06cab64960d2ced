//! The calls about bugs. `readable` is where the caller may read.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::identity::Revision;
use rootline_protocol::{Bugs, BugsQuery, Mark, MarkQuery, Project, Result, Rule, Signature, Status, Trees};
use rootline_protocol::{Causes, CausesQuery, Meanings};

use super::Node;
use crate::base::Trace;
use crate::catalog::{Freshness, Tree};
use crate::project::{self, Author};
use crate::query::meanings::{self, spell_out_crashes, spell_out_faults};

impl Node {
    #[boxed]
    pub async fn meanings(&self, tree: &str) -> Result<Meanings> {
        self.query(tree, Freshness::All, &Trace::default(), |tree| meanings::of_tree(&self.0.queries, tree))
            .await
    }

    #[boxed]
    pub async fn bugs(&self, tree: &str, query: BugsQuery, readable: &Trees) -> Result<Bugs> {
        let (query, trace) = (&query, &Trace::default());
        let ask = |tree: Arc<Tree>| {
            self.against(&query.against, move |against| {
                let (tree, mut query) = (tree.clone(), query.clone());
                async move {
                    let removed_kinds =
                        spell_out_crashes(&self.0.queries, &tree, against.as_ref(), &mut query.kinds).await?;
                    let bugs = self.0.triage.bugs(&self.0.catalog, tree, against, &query, readable).await?;
                    Ok(Bugs { kinds: query.kinds, removed_kinds, ..bugs })
                }
                .boxed()
            })
        };
        self.query(tree, Freshness::All, trace, ask).await
    }

    #[boxed]
    pub async fn causes(&self, tree: &str, signature: Signature, query: CausesQuery) -> Result<Causes> {
        let (query, trace) = (&query, &Trace::default());
        let ask = |tree: Arc<Tree>| {
            self.against(&query.against, move |against| {
                let (tree, mut query) = (tree.clone(), query.clone());
                async move {
                    spell_out_crashes(&self.0.queries, &tree, against.as_ref(), &mut query.kinds).await?;
                    spell_out_faults(&self.0.queries, &tree, &mut query).await?;
                    self.0.triage.causes(tree, against, signature, &query).await
                }
                .boxed()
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
        let mark = |tree| {
            let mut query = query.clone();
            async move {
                spell_out_crashes(&self.0.queries, &tree, None, &mut query.kinds).await?;
                self.0.triage.mark(&self.0.catalog, tree, signature, &query, author, readable).await
            }
        };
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

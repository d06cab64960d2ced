//! Checked reads of a closed tree while it is being pruned. Each answer is that of the whole tree or of the pruned one.

use std::collections::BTreeSet;

use rootline_protocol::{BugsQuery, Code, CountsQuery, EventFilter, ExportQuery, Format, Keep, NodeId};
use rootline_protocol::{PathQuery, Result, Rows, SearchQuery};
use tokio::time::sleep;

use super::Tree;
use super::across::read;
use super::reads::assert_same_rows;

impl Tree {
    /// Asks one question. The model must still have all nodes.
    pub(super) async fn read_across_the_switch(&self, keep: &Keep, kept: &BTreeSet<NodeId>) -> Result<()> {
        let (dice, all) = (self.dice(), self.model.lock().saved().to_vec());
        let parts = match dice.roll(0..10) {
            0 => return self.bugs(&BugsQuery::default()).await.map(drop),
            1 => {
                let query = CountsQuery { filter: EventFilter::of_kinds(&keep.kinds), ..Default::default() };
                return self.counts(&query).await.map(drop);
            }
            2 => {
                let copied = self.cluster.back_up("backup", self.name).await;
                let nodes = copied.map_err(|error| self.excuse(error, false, "backup"))?.nodes as usize;
                assert!([all.len(), kept.len()].contains(&nodes), "a backup has {nodes} nodes");
                return Ok(());
            }
            3 => self.export_part(ExportQuery::Whole { under: None }).await.map(|rows| vec![rows]),
            4 => self.export_slowly().await,
            5 => {
                let has_events =
                    |id: &NodeId| self.model.lock()[*id].payload.get(0).events().next().is_some();
                let listed = [all, kept.iter().copied().collect()]
                    .map(|ids| ids.into_iter().filter(has_events).collect());
                return self.assert_one_of(self.list_slowly().await, listed);
            }
            6 => return self.path_or_removed(dice.pick(&all), kept).await,
            _ => return self.path_or_removed(dice.pick(&Vec::from_iter(kept.iter().copied())), kept).await,
        };
        self.assert_one_of(parts, [all.into_iter().collect(), kept.clone()])
    }

    fn assert_one_of(&self, parts: Result<Vec<Rows>>, answers: [BTreeSet<NodeId>; 2]) -> Result<()> {
        let what = "a read across the switch";
        let parts = parts.map_err(|error| {
            let is_void =
                error.code == Code::BadRequest && error.message.contains("before the tree was pruned");
            self.excuse(error, is_void, what)
        })?;
        let (model, mut found) = (self.model.lock(), BTreeSet::new());
        for rows in parts {
            assert_same_rows(&rows, &model.forest(&rows.ids, &Default::default(), &Default::default()), what);
            assert!(rows.ids.iter().all(|&id| found.insert(id)), "{what} repeats a node");
        }
        assert!(answers.contains(&found), "{what} has {found:?}, and not one of {answers:?}");
        Ok(())
    }

    async fn path_or_removed(&self, leaf: NodeId, kept: &BTreeSet<NodeId>) -> Result<()> {
        let (name, what, dawdle) = (self.name, ("path", leaf), self.dawdle());
        let ask = |node: rootline_engine::Node| async move {
            let reply = node.path(name, leaf, PathQuery::default(), Format::Arrow).await?;
            read(reply.body, Format::Arrow, dawdle).await
        };
        let rows = self.request(&self.cluster.any(), what, ask).await.1.map_err(|error| {
            let deserved = error.code == Code::Removed && !kept.contains(&leaf);
            self.excuse(error, deserved, what)
        })?;
        assert_same_rows(&rows, &self.model.lock().path(leaf, &PathQuery::default()), what);
        Ok(())
    }

    async fn export_slowly(&self) -> Result<Vec<Rows>> {
        let (name, mut parts) = (self.name, Vec::new());
        let plan = self.administer("plan", |node| async move { node.export_plan(name, None).await }).await?;
        for part in plan.parts {
            sleep(self.dice().delay(1000)).await;
            parts.push(self.export_part(ExportQuery::Part(part)).await?);
        }
        Ok(parts)
    }

    pub(super) async fn export_part(&self, query: ExportQuery) -> Result<Rows> {
        let name = self.name;
        let ask = |node: rootline_engine::Node| {
            let (query, dawdle) = (query.clone(), self.dawdle());
            async move { read(node.export(name, query, Format::Arrow).await?, Format::Arrow, dawdle).await }
        };
        self.administer("export", ask).await
    }

    async fn list_slowly(&self) -> Result<Vec<Rows>> {
        let (name, mut pages) = (self.name, Vec::new());
        let mut query = SearchQuery { limit: 25, ..SearchQuery::default() };
        loop {
            let ask = |node: rootline_engine::Node| {
                let query = query.clone();
                async move { node.search(name, query).await }
            };
            let page = self.administer("search", ask).await?;
            pages.push(page.rows);
            let Some(cursor) = page.cursor else { return Ok(pages) };
            query.cursor = Some(cursor);
            sleep(self.dice().delay(1000)).await;
        }
    }
}

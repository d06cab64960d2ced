//! Ends one stream and begins the next: at each start, and whenever the cluster refuses a batch for good.

use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Code, NodeId, Result};

use super::Sender;
use crate::keeper::Message;
use crate::note;

impl Sender {
    /// Makes sure that the tree is the spool's, and that there is a stream to send to. It may be cancelled.
    pub async fn prepare(&mut self) -> Result<()> {
        let checks = self.demand.borrow().checks;
        let incarnation = self.identify().await?;
        let was_restored = incarnation != self.numbering.incarnation;
        // A recovery keeps the incarnation, and may take nodes from any stream.
        let may_have_lost = was_restored || !self.has_all_saved().await?;
        if self.needs_stream || may_have_lost {
            self.needs_stream = true;
            self.end_streams(may_have_lost).await?;
            self.open_stream(incarnation).await?;
        }
        self.checks = checks;
        self.tell(Message::Saved(self.numbering.saved));
        self.tell(Message::Checked(checks));
        self.metrics.note_success();
        Ok(())
    }

    async fn identify(&mut self) -> Result<Incarnation> {
        let Sender { client, numbering, .. } = &*self;
        let tree = &numbering.tree;
        let incarnation = match client.incarnation(tree).await {
            Err(error) if error.code == Code::UnknownTree && numbering.origin.is_none() => {
                client.create_tree(tree, None).await?;
                client.incarnation(tree).await?
            }
            Err(error) if error.code == Code::UnknownTree => return Err(self.other_tree("has no such tree")),
            found => found?,
        };
        if numbering.origin.is_none() || incarnation != numbering.incarnation {
            let origin = client.origin(tree).await?;
            if *self.numbering.origin.get_or_insert(origin) != origin {
                return Err(self.other_tree("has another tree of that name"));
            }
        }
        Ok(incarnation)
    }

    fn other_tree(&self, finding: &str) -> rootline_protocol::Error {
        let (folder, tree) = (self.numbering.folder.display(), &self.numbering.tree);
        Code::Conflict.error(format!(
            "the spool {folder} belongs to an earlier tree {tree}, and this cluster {finding}. Check the URL, or use a \
             new spool if the tree was dropped"
        ))
    }

    /// A stream has no holes, so its last node stands for all. False also if that cannot be shown, as in a pruned tree.
    async fn has_all_saved(&self) -> Result<bool> {
        let ids = self.numbering.last_saved_ids();
        if ids.is_empty() {
            return Ok(true);
        }
        match self.client.common_ancestor(&self.numbering.tree, &ids).await {
            Err(error) if error.is_retryable() => Err(error),
            found => Ok(found.is_ok()),
        }
    }

    async fn has(&self, id: NodeId) -> Result<bool> {
        match self.client.common_ancestor(&self.numbering.tree, &[id]).await {
            Err(error) if error.code == Code::UnknownNode => Ok(false),
            Err(error) if error.code == Code::Removed => Ok(true),
            found => found.map(|_| true),
        }
    }

    /// Moves `saved` to where the last stream has ended, and notes what the tree has lost before that.
    async fn end_streams(&mut self, mut may_have_lost: bool) -> Result<()> {
        let mut streams = self.numbering.streams();
        let mut lost = Vec::new();
        if let Some(last) = streams.pop() {
            let next_id = self.seal(last).await?;
            let end = self.numbering.unsaved(last, next_id).next().expect("the last span has no end").start;
            // The stream has more than the spool only if the disk has lost synced writes.
            let end = end.min(self.numbering.left_at.unwrap_or(u64::MAX));
            may_have_lost |= end < self.numbering.saved;
            lost.push(end..self.numbering.saved);
            self.numbering.saved = self.numbering.saved.max(end);
        }
        for stream in streams.into_iter().filter(|_| may_have_lost) {
            let next_id = self.seal(stream).await?;
            lost.extend(self.numbering.unsaved(stream, next_id));
        }
        let lost = Vec::from_iter(lost.into_iter().flat_map(|numbers| self.numbering.lose(numbers)));
        let count: u64 = lost.iter().map(|numbers| numbers.end - numbers.start).sum();
        if count > 0 {
            self.metrics.lost.inc_by(count);
            note(format_args!(
                "warning: the tree has gone back, and lacks {count} saved nodes; send their lines again"
            ));
        }
        lost.into_iter().for_each(|numbers| self.tell(Message::Lost(numbers)));
        Ok(())
    }

    /// The first id that the stream lacks and always will.
    async fn seal(&self, stream: NodeId) -> Result<NodeId> {
        match self.client.seal(&self.numbering.tree, stream).await {
            // The stream was opened in appends that are lost.
            Err(error) if error.code == Code::BadRequest && !self.has(stream).await? => Ok(stream),
            sealed => sealed,
        }
    }

    async fn open_stream(&mut self, incarnation: Incarnation) -> Result<()> {
        if self.closure.is_none() {
            self.client = self.client.fork();
            match self.client.open_stream(&self.numbering.tree).await {
                Ok(stream) => {
                    self.numbering.assign(self.numbering.saved, stream, stream);
                    self.numbering.left_at = None;
                }
                Err(error) if matches!(error.code, Code::Closed | Code::Removed) => self.close(error),
                Err(error) => return Err(error),
            }
        }
        self.numbering.incarnation = incarnation;
        self.store_numbering().await;
        self.needs_stream = false;
        Ok(())
    }
}

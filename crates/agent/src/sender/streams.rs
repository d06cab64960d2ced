//! Ends one stream and begins the next: at each start, and whenever the cluster refuses a batch for good.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use rootline_protocol::identity::Incarnation;
use rootline_protocol::{Code, NodeId, Result};
use tokio::sync::oneshot;

use super::Sender;
use crate::keeper::Message;
use crate::note;

impl Sender {
    /// Makes sure that the tree is the spool's, and that there is a stream to send to. It may be cancelled.
    pub async fn prepare(&mut self) -> Result<()> {
        let checks = self.demand.borrow().checks;
        let incarnation = self.identify().await?;
        let was_restored = incarnation != self.numbering.incarnation;
        let may_have_lost = was_restored || !self.check().has_all_saved().await?;
        if was_restored {
            self.lost_parents.clear();
            self.reopen();
        }
        self.find_lost_parents().await?;
        if self.needs_stream || may_have_lost {
            self.needs_stream = true;
            self.end_streams(may_have_lost).await?;
            self.open_stream(incarnation).await?;
        }
        self.checks = checks;
        self.tell(Message::Identified(incarnation));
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

    /// Asks about them all, since finding each by a refused batch would cost a stream.
    async fn find_lost_parents(&mut self) -> Result<()> {
        let sender = &*self;
        let ask = async |id| Ok((!sender.has(id).await?).then_some(id));
        let answers = stream::iter(self.doubted_parents.clone()).map(ask).buffer_unordered(16);
        match answers.try_collect::<Vec<_>>().await {
            Err::<_, rootline_protocol::Error>(error) if error.is_retryable() => return Err(error),
            lost => self.lost_parents.extend(lost.into_iter().flatten().flatten()),
        }
        self.doubted_parents.clear();
        Ok(())
    }

    async fn has(&self, id: NodeId) -> Result<bool> {
        match self.client.common_ancestor(&self.numbering.tree, &[id]).await {
            Err(error) if error.code == Code::UnknownNode => Ok(false),
            Err(error) if error.code == Code::Removed => Ok(true),
            found => found.map(|_| true),
        }
    }

    /// Moves `saved` to where the last stream has ended, and notes what the tree has lost or got back before that.
    async fn end_streams(&mut self, mut may_have_lost: bool) -> Result<()> {
        let mut streams = self.numbering.streams();
        let Some(last) = streams.pop() else { return Ok(()) };
        self.announce_seal().await?;
        let next_id = self.seal(last).await?;
        let end = self.end_of(last, next_id)?;
        may_have_lost |= end < self.numbering.saved;
        let mut lacked = vec![Range { start: end, end: self.numbering.saved }];
        let mut had =
            Vec::from_iter(self.numbering.saved_in(last, next_id).map(|it| it.start..it.end.min(end)));
        had.retain(|numbers| !numbers.is_empty());
        for stream in
            streams.into_iter().filter(|&stream| may_have_lost || self.numbering.has_lost_in(stream))
        {
            let next_id = self.seal(stream).await?;
            lacked.extend(self.numbering.unsaved(stream, next_id));
            had.extend(self.numbering.saved_in(stream, next_id));
        }
        self.numbering.saved = self.numbering.saved.max(end);
        let (lost, returned) = self.numbering.revise(lacked, had);
        let count: u64 = lost.iter().map(|numbers| numbers.end - numbers.start).sum();
        if count > 0 {
            self.metrics.lost.inc_by(count);
            note(format_args!(
                "warning: the tree has gone back, and lacks {count} saved nodes; send their lines again"
            ));
        }
        if !lost.is_empty() || !returned.is_empty() {
            let (twins, due) = oneshot::channel();
            self.news.push(Message::Restored { lost, returned, twins });
            self.due_twins.push(due);
        }
        if !self.news.is_empty() {
            // The keeper takes lost lines anew. So no later start may take the old ones for unsent.
            self.store_numbering().await;
            std::mem::take(&mut self.news).into_iter().for_each(|message| self.tell(message));
        }
        Ok(())
    }

    /// The first number that the last stream lacks. It has more than the spool had only if the spool has lost some.
    fn end_of(&self, last: NodeId, next_id: NodeId) -> Result<u64> {
        let numbering = &self.numbering;
        let end = numbering.unsaved(last, next_id).next().expect("the last span has no end").start;
        let Some(left_at) = numbering.left_at.filter(|&left_at| left_at < end) else { return Ok(end) };
        if numbering.gone().gaps(&(left_at..end)).next().is_some() {
            self.judge_older_copy("the tree has nodes from it that it lacks")?;
        }
        Ok(left_at)
    }

    /// Must precede the seal of the last stream. At a start, a seal that was not announced shows a later run.
    async fn announce_seal(&mut self) -> Result<()> {
        if let Some(stream) = self.numbering.notes.unsealed.filter(|_| self.numbering.left_at.is_some()) {
            match self.client.is_sealed(&self.numbering.tree, stream).await {
                Ok(true) => self.judge_older_copy("an agent has run on a later copy of it")?,
                // A server that has not been upgraded yet lacks the call.
                Err(error) if error.code != Code::BadRequest => return Err(error),
                _ => {}
            }
        }
        self.numbering.notes.unsealed = None;
        self.store_numbering().await;
        Ok(())
    }

    fn judge_older_copy(&self, evidence: &str) -> Result<()> {
        let folder = self.numbering.folder.display();
        let loss = format!("the spool {folder} has gone back, as to an older copy: {evidence}");
        if !self.numbering.notes.accepts_loss {
            return Err(Code::Conflict.error(format!("{loss}. --accept-loss saves what it has")));
        }
        note(format_args!("warning: {loss}"));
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
                    self.numbering.notes.unsealed = Some(stream);
                    (self.numbering.left_at, self.numbering.notes.accepts_loss) = (None, false);
                }
                Err(error) if matches!(error.code, Code::Closed | Code::Removed) => self.close(error),
                Err(error) => return Err(error),
            }
        }
        self.numbering.incarnation = incarnation;
        self.store_numbering().await;
        (self.needs_stream, self.is_vouched_for) = (false, false);
        Ok(())
    }
}

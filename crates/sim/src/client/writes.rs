//! Checked writes: promises 1 and 2.

use std::ops::Range;
use std::time::Duration;

use rootline_engine::Node;
use rootline_protocol::{Batch, Code, Error, Format, NodeId, Result, encode_batch, receive_batch};

use super::{Began, Life, Tree};

impl Tree {
    pub async fn open_stream(&self, via: &str) -> Result<NodeId> {
        let name = self.name;
        let (_, reply) = self.request(via, "open", |node| async move { node.open_stream(name).await }).await;
        let first_id = reply.map_err(|error| self.excuse_if_closed(error, "open"))?.value;
        if !self.is_live() {
            return Err(Code::UnknownTree.error("the stream may belong to the name's next tree"));
        }
        for earlier in std::iter::successors(self.predecessor.as_ref(), |tree| tree.predecessor.as_ref()) {
            let reused =
                earlier.model.lock().streams().iter().any(|ids| (ids.start..=ids.end).contains(&first_id));
            assert!(!reused, "id {first_id} is used again under the name {name}");
        }
        self.model.lock().open(first_id);
        Ok(first_id)
    }

    /// Sends numbered nodes as one batch, for the first time or again. Returns the stream's owner.
    pub async fn append(&self, via: &str, ids: Range<NodeId>) -> Result<String> {
        self.append_waiting(via, ids, None).await
    }

    /// The same, where it may `wait` for its parents.
    pub async fn append_waiting(
        &self,
        via: &str,
        ids: Range<NodeId>,
        wait: Option<Duration>,
    ) -> Result<String> {
        let batch = {
            let mut model = self.model.lock();
            model.stream_of(ids.start).batch_ends.insert(ids.end);
            model.batch(ids.clone())
        };
        let (began, reply) = self.send(via, batch, wait).await;
        let mut model = self.model.lock();
        match reply {
            Ok(owner) => {
                assert!(!matches!(began.life, Life::Dropped(_)), "a dropped tree acknowledged {ids:?}");
                model.learn_saved(ids.end - 1);
                Ok(owner)
            }
            Err(error) => {
                let is_saved = |next_id| model.was_saved(next_id, began.moment);
                assert!(!error.next_id.is_some_and(is_saved), "a gap is reported at a saved node: {error}");
                let deserved = !model.was_saved(ids.end - 1, began.moment)
                    && match error.code {
                        Code::Conflict => model.stream_of(ids.start).seal_requested,
                        Code::Closed => {
                            model.stream_of(ids.start).refused.insert(ids.end - 1);
                            model.close_requested && !model.was_saved(ids.end - 1, model.now())
                        }
                        // An earlier node of the same stream is a good parent even while it is in flight.
                        Code::UnknownParent => error.parent.is_some_and(|parent| {
                            ids.clone().any(|id| model[id].parent == Some(parent))
                                && !model.share_a_stream(parent, ids.start)
                                && !model.was_saved(parent, began.moment)
                        }),
                        _ => false,
                    };
                Err(self.excuse(error, deserved, ("append", ids)))
            }
        }
    }

    /// Sends a batch that must be refused with `expected`. The model never learns of its nodes, so
    /// any later reply that holds one fails.
    pub async fn append_wrongly(&self, via: &str, batch: Batch, expected: Code) -> Result<Error> {
        let ids = batch.first_id..batch.end_id();
        match self.send(via, batch, None).await.1 {
            Ok(_) => panic!("{ids:?} was acknowledged, but deserves {expected:?}"),
            Err(error) if error.code == expected => Ok(error),
            Err(error) => Err(self.excuse_if_closed(error, ("append", ids, expected))),
        }
    }

    pub async fn seal(&self, via: &str, stream: NodeId) -> Result<NodeId> {
        self.model.lock().stream_of(stream).seal_requested = true;
        let (name, what) = (self.name, ("seal", stream));
        let (_, reply) = self.request(via, what, |node| async move { node.seal(name, stream).await }).await;
        let next_id = reply.map_err(|error| self.excuse(error, false, what))?.value;
        let mut model = self.model.lock();
        assert!(!model.was_saved(next_id, model.now()), "the seal at {next_id} leaves out saved nodes");
        let known = model.stream_of(stream);
        assert!(
            next_id == stream || known.batch_ends.contains(&next_id),
            "the seal at {next_id} cuts a batch"
        );
        assert_eq!(*known.sealed_at.get_or_insert(next_id), next_id, "the seal of {stream} moved");
        if next_id > stream && !model.removed.contains(&(next_id - 1)) {
            model.learn_saved(next_id - 1);
        }
        Ok(next_id)
    }

    fn excuse_if_closed(&self, error: Error, what: impl std::fmt::Debug) -> Error {
        let is_closed = error.code == Code::Closed && self.model.lock().close_requested;
        self.excuse(error, is_closed, what)
    }

    async fn send(&self, via: &str, batch: Batch, wait: Option<Duration>) -> (Began, Result<String>) {
        let (name, what) = (self.name, ("append", batch.first_id..batch.end_id()));
        // Half of them come with their events compressed.
        let batch = match batch.first_id % 2 {
            0 => receive_batch(Format::Compact, encode_batch(Format::Compact, &batch).into()).unwrap(),
            _ => batch.into(),
        };
        let append = |node: Node| async move {
            let saved = match wait {
                Some(wait) => node.append_after_parents(name, batch, wait),
                None => node.append(name, batch),
            };
            Ok(saved.await?.owner)
        };
        self.request(via, what, append).await
    }
}

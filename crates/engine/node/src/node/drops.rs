//! Drops trees, also on a full store.
//!
//! Nothing of a tree is deleted until its drop is recorded. If the store has no room for that, the drop deletes ballast. If
//! that is not enough, it punches the card. Any node that then sees the card carries the drop on, and writes it once it can.

use rootline_macros::boxed;
use rootline_protocol::identity::{Incarnation, Revision, Seen};
use rootline_protocol::{Code, Error, Result, copies_tree, validate_tree_name};
use tokio::time::sleep;

use super::{Node, Parts};
use crate::base::Trace;
use crate::catalog::{Tree, lifecycle, unknown_tree};
use crate::format::card::{Card, Pattern};
use crate::format::descriptor::{Descriptor, State};
use crate::format::names;
use crate::jobs::full_store;
use crate::store::is_full;

/// The revision that a call's own change has replaced, if it has made one.
#[derive(Default)]
pub(super) struct Replaced(parking_lot::Mutex<Option<Revision>>);

impl Replaced {
    /// The same `change`, which notes it.
    pub fn by(
        &self,
        change: impl Fn(&mut Descriptor) -> Result<()>,
    ) -> impl Fn(&mut Descriptor) -> Result<()> {
        move |descriptor| {
            let before = descriptor.life.changes.revision();
            change(descriptor)?;
            if descriptor.life.changes.revision() != before {
                *self.0.lock() = Some(before);
            }
            Ok(())
        }
    }
}

impl Node {
    /// Drops its records of copies too. A tree of another incarnation than the one `seen` is left alone, and counts as unknown.
    #[boxed]
    pub async fn drop_tree(&self, tree: &str, mut seen: Option<Seen>) -> Result<()> {
        validate_tree_name(tree)?;
        let Parts { storage, ballast, catalog, .. } = &*self.0;
        let (mut release, mut is_recorded) = (None, false);
        loop {
            let full = match self.try_to_drop(tree, seen).await {
                Err(error) if is_full(&error) => error,
                // Another node has finished it.
                Err(error) if error.code == Code::UnknownTree && release.is_some() => return Ok(()),
                outcome => return outcome,
            };
            let release = release.get_or_insert_with(|| ballast.release());
            if full_store::make_room(storage, tree).await? || release.make_room().await? {
                continue;
            } else if is_recorded {
                tracing::warn!("{tree} is dropped, and the object store is still full");
                return Ok(());
            }
            let id = lifecycle::punch_drop(storage, tree, seen).await?.ok_or(full)?;
            // No later change can take it back.
            (seen, is_recorded) = (Some(Incarnation(id).into()), true);
            catalog.read(tree, &Trace::default()).await?;
            full_store::make_room(storage, tree).await?;
        }
    }

    async fn try_to_drop(&self, tree: &str, seen: Option<Seen>) -> Result<()> {
        let Parts { storage, outbox, .. } = &*self.0;
        // A write that has failed may have landed, and no client can name that tree any more.
        let leave_to_the_compact_node = |error: &Error| {
            if error.is_retryable() {
                outbox.nudge(&Tree::new(storage.clone(), tree, &Descriptor::default()), None);
            }
        };
        let dropping =
            lifecycle::begin_drop(storage, tree, seen).await.inspect_err(leave_to_the_compact_node)?;
        self.finish_drop(tree, &dropping).await?;
        let Some(name) = copies_tree(tree) else { return Ok(()) };
        let finish_records = async {
            let records: Descriptor =
                storage.store.load(&names::descriptor(&name), &Trace::default()).await?;
            if records.state == State::Dropping { self.finish_drop(&name, &records).await } else { Ok(()) }
        };
        if let Err(error) = finish_records.await {
            tracing::warn!(%error, "{name} was not dropped with its tree");
        }
        Ok(())
    }

    async fn finish_drop(&self, tree: &str, dropping: &Descriptor) -> Result<()> {
        let Parts { storage, catalog, outbox, .. } = &*self.0;
        // The compact node collects the files, and finishes the drop should this call not.
        outbox.nudge(&Tree::new(storage.clone(), tree, dropping), None);
        lifecycle::finish_drop(storage, tree, dropping).await?;
        catalog.read(tree, &Trace::default()).await.map(drop)
    }

    /// After a change of the tree. If that has come too late for a drop on the card, it must not void that drop. A pattern
    /// that an earlier call has voided stays void.
    pub(super) async fn yield_to_punched_drop(&self, tree: &Tree, replaced: &Replaced) -> Result<()> {
        let card = self.0.storage.store.read_card().await?;
        let revisions = [*replaced.0.lock(), Some(tree.life().changes.revision())];
        if revisions.into_iter().flatten().any(|revision| card.has(&Pattern::new(tree.id, revision))) {
            self.drop_tree(&tree.name, Some(Incarnation(tree.id).into())).await?;
            return Err(unknown_tree(&tree.name));
        }
        Ok(())
    }

    /// Those of these `names` whose drop is only on the card, each with its incarnation.
    pub(super) async fn punched_among(&self, card: &Card, names: &[String]) -> Result<Vec<(String, u64)>> {
        let mut punched = Vec::new();
        for name in names {
            match self.0.storage.store.load::<Descriptor>(&names::descriptor(name), &Trace::default()).await {
                Ok(found) => punched.extend(card.drops(&found).then(|| (name.clone(), found.current.id))),
                Err(error) if error.code == Code::Corrupt => {}
                Err(error) => return Err(error),
            }
        }
        Ok(punched)
    }

    /// Carries on the drops of these `names` that are only on the card. Says whether there were any.
    pub(super) async fn carry_on_punched(&self, card: &Card, names: &[String]) -> Result<bool> {
        let punched = self.punched_among(card, names).await?;
        for (name, id) in &punched {
            match self.drop_tree(name, Some(Incarnation(*id).into())).await {
                Err(error) if error.code != Code::UnknownTree => return Err(error),
                _ => {}
            }
        }
        Ok(!punched.is_empty())
    }

    pub(super) async fn keep_card(self) {
        let (storage, mut is_whole) = (&self.0.storage, false);
        while storage.runtime.unless_stopped().is_ok() {
            if storage.store.doubts_card() || !is_whole && storage.store.has_earned_card() {
                is_whole = self.tend_card().await.unwrap_or_else(|error| {
                    tracing::warn!(%error, "the punch card will be looked at again");
                    false
                });
            }
            sleep(storage.settings.housekeeping_interval).await;
        }
    }

    /// Says whether it was whole.
    #[boxed]
    async fn tend_card(&self) -> Result<bool> {
        let Parts { storage, catalog, .. } = &*self.0;
        let card = storage.store.read_card().await?;
        if card.is_whole() || !card.is_issued && !storage.store.has_earned_card() {
            return Ok(card.is_whole());
        }
        // A write that waited for room could fill a hole of the drop that makes it.
        let has_room = storage.store.takes_writes().await;
        let card = storage.store.read_card().await?;
        let has_drops =
            card.may_have_drops() && self.carry_on_punched(&card, &catalog.live_names().await?).await?;
        if has_room && !has_drops {
            storage.store.renew_card(&card).await?;
        }
        Ok(false)
    }
}

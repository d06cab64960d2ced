//! Looks up the ancestries of a batch's parents, which is also the check that they exist.
//!
//! Only the owner of a parent's partition vouches for it, whatever other nodes have cached. It looks in its caches, then in
//! those of the partition's former owner, and last in the store. Only the store can say that a parent is unknown.
//!
//! A cache may have outlived a restore. So each parent comes with its [`Proofs`], which its child's commit checks.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Batch, Error, NodeId, Result, Role};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::ancestries::Ancestries;
use super::bundles::Bundles;
use super::labeller::LazyCrowds;
use crate::base::fault::broken_links;
use crate::base::limits::PROMPT;
use crate::base::{Trace, id};
use crate::catalog::Tree;
use crate::cluster::{Lookup, Membership, Proofs, Reply, Request};
use crate::format::roster::{Member, MemberId};
use crate::format::ties::Tie;
use crate::lsm::Partition;
use crate::skiptree::{Ancestry, PackedBlock};

/// Of one batch.
const STORE_LOOKUPS_IN_FLIGHT: usize = 256;
/// All batches together get a lookup for each of these bytes. Most only wait for a read that they share.
const MEMORY_PER_STORE_LOOKUP: u64 = 128 << 10;

pub struct Parents {
    membership: Arc<Membership>,
    bundles: Arc<Bundles>,
    /// Of all batches together, since a lookup holds far more memory than the node that asks for it.
    store_lookups: Arc<Semaphore>,
    pub crowds: LazyCrowds,
}

/// For children in the partition `own`, whose parents may be in `pending` blocks.
#[derive(Clone, Copy)]
struct Search<'a> {
    tree: &'a Arc<Tree>,
    own: u16,
    pending: &'a [PackedBlock],
    needs_links: bool,
}

/// The parents that lie before the batch in its own stream, from `committed` on; and all others outside it.
pub fn outside_parents(batch: &Batch, committed: NodeId) -> (Vec<NodeId>, Vec<NodeId>) {
    let own_stream = |parent: NodeId| id::same_stream(parent, batch.first_id);
    let outside =
        batch.parents.iter().flatten().filter(|&&parent| parent < batch.first_id || !own_stream(parent));
    outside.partition(|&&parent| own_stream(parent) && parent >= committed)
}

fn partitions_of(tree: &Tree, ids: impl Iterator<Item = NodeId>) -> BTreeSet<u16> {
    let banks = ids.dedup_by(|a, b| id::bank(*a) == id::bank(*b));
    banks.filter_map(|id| tree.known_partition_of(id)).collect()
}

/// Asks the `tree` once for each bank in a row, since all threads contend for its lock.
pub fn ties_by_partition<'a>(tree: &Tree, ties: &'a [Tie]) -> impl Iterator<Item = (Option<u16>, &'a [Tie])> {
    let banks = ties.chunk_by(|a, b| id::bank(a.parent) == id::bank(b.parent));
    banks.map(|ties| (tree.partition_of_tie(ties[0]), ties))
}

/// The partitions of the parents that this node has `found`, but for `own`. Their proofs are added.
fn vouch(tree: &Tree, found: &mut Ancestries, own: Option<u16>) -> Vec<Arc<Partition>> {
    let Ancestries { youngest, proofs: Proofs { marks, unmarked }, .. } = found;
    let banks = ties_by_partition(tree, youngest).collect_vec();
    let others = banks.iter().filter_map(|bank| bank.0).filter(|&number| Some(number) != own);
    let others = others.sorted_unstable().dedup();
    let partitions = others.map(|number| tree.partition(number)).collect_vec();
    for partition in &partitions {
        let ties = banks.iter().filter(|bank| bank.0 == Some(partition.key.number)).flat_map(|bank| bank.1);
        let newest = ties.clone().map(|tie| tie.slot).max();
        let is_past_mark = newest.is_some_and(|piece| partition.is_past_mark(piece));
        newest.inspect(|&piece| partition.note_child_of(piece));
        match partition.mark().filter(|_| !is_past_mark) {
            // The look beside the child's own commit does as much.
            Some(_) if own.is_some() => {}
            Some(mark) => {
                marks.retain(|earlier| earlier.log != mark.log);
                marks.push(mark);
            }
            // guard look-at-parents: `ties` -> `$.filter(|_| false)`
            None => unmarked.extend(ties),
        }
    }
    partitions
}

impl Parents {
    pub fn new(membership: Arc<Membership>, bundles: Arc<Bundles>, memory_bytes: u64) -> Arc<Self> {
        let store_lookups = STORE_LOOKUPS_IN_FLIGHT.max((memory_bytes / MEMORY_PER_STORE_LOOKUP) as usize);
        let store_lookups = Arc::new(Semaphore::new(store_lookups));
        Arc::new(Parents { membership, bundles, store_lookups, crowds: LazyCrowds::new() })
    }

    /// Answers [`Lookup::AtOnce`]. `None` if that would take time, which the other questions of its bundle must not wait for.
    pub fn answer_at_once(&self, tree: &Tree, ids: &[NodeId], needs_links: bool) -> Option<Reply> {
        let mut found = Ancestries::take_at_hand(tree, &mut ids.to_vec(), &[], needs_links);
        // A recovery leaves the mark's slots where they are, and an idle owner does not meet its fence.
        let has_fresh_manifest = |partition: &Arc<Partition>| {
            partition.renew_manifest(&Trace::default());
            partition.manifest_age() <= tree.storage.settings.manifest_lifetime()
        };
        let is_ready = found.len() == ids.len()
            && vouch(tree, &mut found, None).iter().all(has_fresh_manifest)
            && found.proofs.unmarked.is_empty()
            && tree.are_rooted(&found.youngest);
        is_ready.then(|| {
            tree.storage.metrics.parents_from_owners.inc_by(ids.len() as u64);
            found.into_reply(ids)
        })
    }

    /// Answers the other kinds of [`Request::Ancestries`].
    #[boxed]
    pub async fn answer(
        &self,
        tree: &Arc<Tree>,
        ids: &[NodeId],
        lookup: Lookup,
        needs_links: bool,
    ) -> Result<Reply> {
        let mut missing = ids.to_vec();
        let mut found = Ancestries::take_at_hand(tree, &mut missing, &[], needs_links);
        // The node that finds a parent counts it, so the cluster counts each once.
        tree.storage.metrics.parents_from_owners.inc_by(found.len() as u64);
        if lookup == Lookup::Thorough {
            tree.refuse_unless_owner(partitions_of(tree, ids.iter().copied()))?;
            self.fetch(tree, missing, needs_links, &mut found).await?;
        }
        tree.confirm_rooted(&found.youngest).await?;
        let (partitions, trace) = (vouch(tree, &mut found, None), &Trace::default());
        // The check after the write would refuse a child of a lost parent, but leave it stored.
        let check = async |partition: &Arc<Partition>| match partition.is_written_here() {
            true => partition.replace_stale_manifest(trace).await,
            false => partition.confirm_view(trace).await,
        };
        let checks = partitions.iter().map(|it| tree.read_as_owner(Some(it.key.number), check(it)));
        try_join_all(checks.collect_vec()).await?;
        Ok(found.into_reply(ids))
    }

    /// For a child in the partition `own`: the ancestries of those `ids` that are committed or in `pending` blocks. The others
    /// are proven absent. Only one that has a label may be thin, and only in a tree of cells.
    pub async fn look_up(
        &self,
        tree: &Arc<Tree>,
        ids: Vec<NodeId>,
        own: u16,
        pending: &[PackedBlock],
    ) -> Result<Ancestries> {
        self.look_up_for(Search { tree, own, pending, needs_links: tree.may_have_spans() }, ids).await
    }

    /// The same for `bases`, which are committed. None is thin.
    #[boxed]
    pub async fn look_up_whole(&self, tree: &Arc<Tree>, bases: Vec<NodeId>, own: u16) -> Result<Ancestries> {
        self.look_up_for(Search { tree, own, pending: &[], needs_links: true }, bases).await
    }

    async fn look_up_for(&self, search: Search<'_>, ids: Vec<NodeId>) -> Result<Ancestries> {
        let mut found = self.look_up_as_held(search, ids).await?;
        let mut thin = std::mem::take(&mut found.thin);
        thin.retain(|&id| search.needs_links || !found.packed(id).is_some_and(Ancestry::is_packed_with_tag));
        if !thin.is_empty() {
            self.complete(search.tree, search.own, thin, &mut found).await?;
        }
        Ok(found)
    }

    #[boxed]
    async fn complete(
        &self,
        tree: &Arc<Tree>,
        own: u16,
        thin: Vec<NodeId>,
        found: &mut Ancestries,
    ) -> Result<()> {
        let levels = tree.levels();
        let base_of = |ancestry: &Ancestry, id| ancestry.base().ok_or_else(|| broken_links(id));
        let bases = thin.iter().map(|&id| base_of(&found.get(id, levels)?, id)).try_collect()?;
        // A base may be thin itself.
        // guard whole-bases: `look_up_whole(tree, bases, own)`
        //   -> `look_up_as_held(Search { tree, own, pending: &[], needs_links: true }, bases)`
        let bases = self.look_up_whole(tree, bases, own).await?;
        for id in thin {
            let mut ancestry = found.get(id, levels)?;
            ancestry.complete(&bases.get(base_of(&ancestry, id)?, levels)?, levels);
            found.add(id, |out| ancestry.pack(out));
        }
        Ok(())
    }

    async fn look_up_as_held(&self, search: Search<'_>, mut ids: Vec<NodeId>) -> Result<Ancestries> {
        let Search { tree, own, .. } = search;
        ids.sort_unstable();
        ids.dedup();
        let mut banks = ids.chunk_by(|a, b| id::bank(*a) == id::bank(*b));
        if banks.all(|ids| tree.known_partition_of(ids[0]) == Some(own)) {
            return self.look_up_here(search, ids).await;
        }
        self.look_up_at_owners(search, ids).await
    }

    #[boxed]
    async fn look_up_at_owners(&self, search: Search<'_>, mut ids: Vec<NodeId>) -> Result<Ancestries> {
        let Search { tree, own, .. } = search;
        // One read of the descriptor shows every bank. An id in no other is absent.
        let banks = ids.iter().copied().dedup_by(|a, b| id::bank(*a) == id::bank(*b)).collect_vec();
        if let Some(&stray) = banks.iter().find(|&&id| tree.known_partition_of(id).is_none()) {
            tree.find_partition(stray, &Trace::default()).await?;
            ids.retain(|&id| tree.known_partition_of(id).is_some());
        }
        // A bank never changes its partition.
        let partitions = banks.into_iter().map(|id| (id::bank(id), tree.known_partition_of(id)));
        let partitions = BTreeMap::from_iter(partitions);
        let other_partition = |id| partitions[&id::bank(id)].filter(|&number| number != own);
        let ask = |owner: Option<Member>, ids: Vec<NodeId>| match owner {
            None => self.look_up_here(search, ids).boxed(),
            Some(owner) => {
                let parent = Some(ids[0]);
                let name_it =
                    move |error: Error| if error.is_retryable() { Error { parent, ..error } } else { error };
                self.ask_owner(tree, owner.id, ids, search.needs_links).map_err(name_it).boxed()
            }
        };
        let mut found = Ancestries::default();
        tree.ask_owners(ids, other_partition, ask).await?.into_iter().for_each(|share| found.extend(share));
        Ok(found)
    }

    async fn look_up_here(&self, search: Search<'_>, mut ids: Vec<NodeId>) -> Result<Ancestries> {
        let Search { tree, own, .. } = search;
        let mut found = Ancestries::take_at_hand(tree, &mut ids, search.pending, search.needs_links);
        tree.storage.metrics.parents_cached.inc_by(found.len() as u64);
        if !ids.is_empty() {
            self.fetch(tree, ids, search.needs_links, &mut found).await?;
        }
        tree.confirm_rooted(&found.youngest).await?;
        // A recovery may have given a cached parent up. The check after the write would refuse the child, but leave it stored.
        let (mut others, trace) = (vouch(tree, &mut found, Some(own)), &Trace::default());
        others.retain(|other| !other.is_written_here());
        // guard manifests-before-cached-parents: drop
        try_join_all(others.iter().map(|other| other.replace_stale_manifest(trace))).await?;
        Ok(found)
    }

    async fn ask_owner(
        &self,
        tree: &Tree,
        owner: MemberId,
        ids: Vec<NodeId>,
        needs_links: bool,
    ) -> Result<Ancestries> {
        let reply = match self.ask(tree, owner, &ids, Lookup::AtOnce, needs_links).await? {
            Reply::Done => self.ask(tree, owner, &ids, Lookup::Thorough, needs_links).await?,
            reply => reply,
        };
        Ancestries::of_reply(reply, &ids)
    }

    async fn ask(
        &self,
        tree: &Tree,
        to: MemberId,
        ids: &[NodeId],
        lookup: Lookup,
        needs_links: bool,
    ) -> Result<Reply> {
        let (name, incarnation) = (&tree.name, tree.id);
        let request = || Request::Ancestries {
            tree: name.clone(),
            incarnation,
            ids: ids.to_vec(),
            lookup,
            needs_links,
        };
        self.bundles.ask(to, request).await
    }

    /// For `ids` of this node's partitions that it has not cached.
    #[boxed]
    async fn fetch(
        &self,
        tree: &Tree,
        mut ids: Vec<NodeId>,
        needs_links: bool,
        found: &mut Ancestries,
    ) -> Result<()> {
        self.ask_former_owners(tree, &ids, needs_links, found).await;
        ids.retain(|&id| found.packed(id).is_none());
        tree.storage.metrics.parents_from_store.inc_by(ids.len() as u64);
        let admit = |id| self.store_lookups.clone().acquire_owned().map(move |place| (id, place));
        let read = |(id, place)| async move {
            let _place = place;
            (id, tree.read_as_owner(tree.known_partition_of(id), tree.head(id, &Trace::default())).await)
        };
        let mut reads =
            pin!(stream::iter(ids).then(admit).map(read).buffer_unordered(STORE_LOOKUPS_IN_FLIGHT));
        while let Some((id, head)) = reads.next().await {
            if let Some(head) = head? {
                let ancestry = head.tagged_ancestry(id, tree.levels()).ok_or_else(|| broken_links(id))?;
                found.add(id, |out| ancestry.pack(out));
                // So an owner that has started again reads each old block only once.
                tree.storage.cache_depths_of(tree.id, &head);
                found.note_committed(Tie {
                    parent: id,
                    slot: head.slot_of(id),
                    epoch: tree.known_epoch_of(id),
                });
            }
        }
        Ok(())
    }

    /// When a partition moves, its blocks stay in the cache of the node that committed them. That one is not awaited.
    async fn ask_former_owners(
        &self,
        tree: &Tree,
        ids: &[NodeId],
        needs_links: bool,
        found: &mut Ancestries,
    ) {
        let (rosters, mut by_owner) = (self.membership.rosters(), BTreeMap::<MemberId, Vec<NodeId>>::new());
        let is_other = |owner: &&Member| owner.id != self.membership.me.id && rosters[0].serves(owner.id);
        for ids in ids.chunk_by(|a, b| id::bank(*a) == id::bank(*b)) {
            let Some(partition) = tree.known_partition_of(ids[0]) else { continue };
            let mut owners = rosters.iter().filter_map(|roster| tree.keeper(roster, Role::Ingest, partition));
            if let Some(owner) = owners.find(is_other) {
                by_owner.entry(owner.id).or_default().extend(ids);
            }
        }
        let ask = async |(&owner, ids): (_, &Vec<NodeId>)| {
            let reply = timeout(PROMPT, self.ask(tree, owner, ids, Lookup::Leftovers, needs_links)).await;
            Ancestries::of_reply(reply.ok()?.ok()?, ids).ok()
        };
        for mut given in join_all(by_owner.iter().map(ask).collect_vec()).await.into_iter().flatten() {
            // It has just confirmed those, and from here on this node vouches for them.
            given.proofs.unmarked.clear();
            found.extend(given);
        }
    }
}

//! Creating, growing and dropping trees.
//!
//! A drop has three steps, and anyone may finish one that was interrupted:
//! 1. The descriptor says `Dropping`: reads end once nodes reread it.
//! 2. Each manifest is closed, and its writer stopped: no append can commit, not even a stalled owner's. The tree's records of
//!    copies take step 1.
//! 3. The descriptor says `Absent`. It keeps the banks and the count of streams, so that a new tree of the
//!    same name starts after them. The old incarnation is left to the collector.
//!
//! On a store that is too full for step 1, the punch card stands in for it until there is room.

use std::sync::Arc;

use futures::future::{ready, try_join_all};
use rootline_protocol::identity::Seen;
use rootline_protocol::{Code, Error, Result, copies_tree, limits};

use super::closing::closed;
use super::damaged::give_up_if_damaged;
use super::dropping::close;
use super::used_names::load_descriptor;
use super::{Tree, note_name, unknown_tree};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::base::id::BANKS;
use crate::format::card::Pattern;
use crate::format::changes::Change;
use crate::format::descriptor::{Descriptor, Incarnation, State};
use crate::format::life::{Appends, Life, Subject};
use crate::format::names;
use crate::lsm::Storage;

/// Of a descriptor's version. Versions must rise more slowly than the clock's milliseconds.
const MOST_RENEWAL: u64 = 64;

/// Creates the tree with one partition, unless it exists. Either way it ends with at least `wanted`.
pub async fn create(storage: &Arc<Storage>, name: &str, wanted: Option<u16>) -> Result<()> {
    match wanted {
        Some(0) => return Err(Code::BadRequest.error("partitions: a tree needs at least one")),
        Some(wanted) if wanted > limits::PARTITIONS => {
            return Err(
                Code::TooLarge.error(format!("partitions: a tree has at most {}", limits::PARTITIONS))
            );
        }
        _ => {}
    }
    loop {
        let seen = load_descriptor(&storage.store, name, &Trace::default()).await?;
        let change = |descriptor: &mut Descriptor| {
            if descriptor.version < seen.version {
                return Err(lost_descriptor(name));
            } else if descriptor.state == State::Absent {
                descriptor.state = State::Live;
                descriptor.current = Incarnation { id: storage.runtime.random(), partitions: 0 };
                descriptor.salt = descriptor.current.id;
                descriptor.restores.clear();
                descriptor.series = 0;
                (descriptor.never_had_spans, descriptor.never_had_names) = (true, true);
                descriptor.life = Life {
                    created_ms: Some(storage.runtime.unix_ms()),
                    is_sized: wanted.is_some(),
                    ..Life::default()
                };
                descriptor.banks = descriptor.banks.successor();
                if descriptor.version == 0 {
                    descriptor.banks.first = storage.runtime.random() as u16 % BANKS;
                }
                descriptor.grow_to(wanted.unwrap_or(1));
            } else if descriptor.state == State::Live && Some(descriptor.current.partitions) < wanted {
                unless_closed(descriptor, name)?;
                descriptor.grow_to(wanted.unwrap_or(0));
            }
            Ok(())
        };
        let descriptor = storage.store.swap(&names::descriptor(name), change).await?;
        note_name(storage, name, descriptor.current.id).await?;
        if descriptor.state != State::Live {
            finish_drop(storage, name, &descriptor).await?;
        } else if let Some(partitions) = Some(descriptor.current.partitions).filter(|&has| Some(has) < wanted)
        {
            let message = format!("partitions: this tree's streams leave ids for only {partitions}");
            return Err(Code::TooLarge.error(message));
        } else {
            return Ok(());
        }
    }
}

/// Gives a tree `wanted` partitions, or as many as there are banks for.
pub async fn grow(tree: &Tree, wanted: u16) -> Result<()> {
    change_open(tree, |descriptor| descriptor.grow_to(wanted)).await
}

/// Makes sure that the partition has a newer bank than the `full` one.
pub async fn add_bank(tree: &Tree, partition: u16, full: u16) -> Result<()> {
    let add = |Descriptor { banks, .. }: &mut Descriptor| {
        if banks.newest_of(partition) == Some(full) && banks.unused() > 0 {
            banks.partitions.push(partition);
        }
    };
    change_open(tree, add).await?;
    if tree.newest_bank(partition) == full {
        return Err(Code::TooLarge.error("the tree has used all its streams; go on in another tree"));
    }
    Ok(())
}

fn lost_descriptor(name: &str) -> Error {
    Fault::Missing(names::descriptor(name).into()).into()
}

fn unless_closed(descriptor: &Descriptor, name: &str) -> Result<()> {
    if descriptor.life.appends == Appends::Open { Ok(()) } else { Err(closed(name)) }
}

pub async fn change_open(tree: &Tree, change: impl Fn(&mut Descriptor)) -> Result<()> {
    tree.change(|descriptor| unless_closed(descriptor, &tree.name).map(|()| change(descriptor))).await
}

impl Tree {
    /// Swaps the descriptor, if it has this incarnation.
    pub async fn change(&self, change: impl Fn(&mut Descriptor) -> Result<()>) -> Result<()> {
        self.change_if(change, || ready(Ok(()))).await
    }

    /// The same, with a `check` between the read and each attempt to write.
    pub async fn change_if<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        change: impl Fn(&mut Descriptor) -> Result<()>,
        check: impl Fn() -> F + Sync,
    ) -> Result<()> {
        let change = |descriptor: &mut Descriptor| {
            if descriptor.version == 0 {
                return Err(lost_descriptor(&self.name));
            } else if descriptor.state != State::Live || descriptor.current.id != self.id {
                return Err(unknown_tree(&self.name));
            }
            change(descriptor)
        };
        self.learn(
            &self.storage.store.swap_if(&names::descriptor(&self.name), change, |_, _| check()).await?,
        );
        Ok(())
    }
}

/// Step 1. Returns the descriptor for [`finish_drop`]. Any other incarnation than the one `seen` is as good as absent.
pub async fn begin_drop(storage: &Storage, name: &str, seen: Option<Seen>) -> Result<Descriptor> {
    let (path, only) = (names::descriptor(name), seen.map(|seen| seen.incarnation.0));
    let request = request_to_drop(storage, seen);
    let found = match load_descriptor(&storage.store, name, &Trace::default()).await {
        Err(error) if error.code == Code::Corrupt => match give_up_if_damaged(storage, name, only).await? {
            Some(given_up) => return Ok(given_up),
            None => load_descriptor(&storage.store, name, &Trace::default()).await?,
        },
        found => found?,
    };
    let is_unknown = found.state == State::Absent && !found.life.changes.has(request);
    if is_unknown || only.is_some_and(|only| !found.is_or_was(only)) {
        return Err(unknown_tree(name));
    }
    let change = |descriptor: &mut Descriptor| {
        if descriptor.version == 0 {
            return Err(lost_descriptor(name));
        } else if descriptor.state == State::Live && descriptor.is_or_was(found.current.id) {
            admit_drop(descriptor, request)?;
        }
        Ok(())
    };
    storage.store.swap(&path, change).await
}

/// Step 1 with no write. Returns the incarnation that is now dropped, unless there is no card with room for it.
///
/// Every change of a tree is followed by a look at the card. So either that look shows the drop, or the second read here
/// shows the change.
pub async fn punch_drop(storage: &Storage, name: &str, seen: Option<Seen>) -> Result<Option<u64>> {
    let (store, trace) = (&storage.store, &Trace::default());
    let found = load_descriptor(store, name, trace).await?;
    if found.state == State::Absent || seen.is_some_and(|seen| !found.is_or_was(seen.incarnation.0)) {
        return Err(unknown_tree(name));
    } else if found.state == State::Live {
        admit_drop(&mut found.clone(), request_to_drop(storage, seen))?;
        let pattern = Pattern::of(&found);
        if !store.punch_card(&pattern).await? {
            return Ok(None);
        } else if Pattern::of(&load_descriptor(store, name, trace).await?) != pattern {
            return Err(Error::unavailable(format!("{name} has changed while it was being dropped")));
        }
    }
    Ok(Some(found.current.id))
}

fn request_to_drop(storage: &Storage, seen: Option<Seen>) -> Change {
    Change::new(seen.and_then(|seen| seen.revision), &Subject::Drop, storage.runtime.random())
}

fn admit_drop(descriptor: &mut Descriptor, request: Change) -> Result<()> {
    descriptor.life.changes.admit(request, Subject::Drop, |later| later != Some(&Subject::Expiry))?;
    descriptor.state = State::Dropping;
    Ok(())
}

/// Steps 2 and 3, if the descriptor is in the middle of a drop.
pub async fn finish_drop(storage: &Arc<Storage>, name: &str, dropping: &Descriptor) -> Result<()> {
    if dropping.state != State::Dropping {
        return Ok(());
    }
    let tree = Tree::new(storage.clone(), name, dropping);
    let streams = try_join_all((0..tree.partition_count()).map(|number| close(&tree, number))).await?;
    begin_to_drop_records(&tree).await?;
    let change = |descriptor: &mut Descriptor| {
        if descriptor.state == State::Live && descriptor.current.id == tree.id {
            // guard last-look-of-a-drop: `Err(tree.has_gone_back())` -> `Ok(())`
            return Err(tree.has_gone_back());
        } else if descriptor.state == State::Dropping && descriptor.current.id == tree.id {
            descriptor.state = State::Absent;
            descriptor.first_stream = streams.iter().copied().fold(descriptor.first_stream, u32::max);
            descriptor.set_pruning(None);
            descriptor.retired.push(descriptor.current);
        }
        Ok(())
    };
    storage.store.swap(&names::descriptor(name), change).await.map(drop)
}

/// The name's next tree would adopt them, so they go before the name is free. Damaged ones stay, and show in the list.
///
/// The write may reach a store that has gone back to before the drop. So it replaces only a version of their
/// descriptor that is younger than the drop.
async fn begin_to_drop_records(tree: &Arc<Tree>) -> Result<()> {
    let Some(name) = copies_tree(&tree.name) else { return Ok(()) };
    let (storage, path) = (&tree.storage, names::descriptor(&name));
    let begin = async {
        let found: Descriptor = storage.store.load(&path, &Trace::default()).await?;
        if found.state != State::Live {
            return Ok(());
        }
        // By a random step, so that a late twin of this write is unlikely to give that store the same bytes.
        let renew = |records: &mut Descriptor| {
            if records.version == found.version {
                records.version += 1 + storage.runtime.random() % MOST_RENEWAL;
            }
            Ok(())
        };
        storage.store.swap_anew(&path, renew).await?;
        let drop_them = |records: &mut Descriptor| {
            if records.version <= found.version {
                return Err(Error::unavailable(format!("{path} has changed while it was being dropped")));
            } else if records.state == State::Live && records.current.id == found.current.id {
                records.state = State::Dropping;
            }
            Ok(())
        };
        storage.store.swap_if(&path, drop_them, |_, _| is_being_dropped(tree.clone())).await.map(drop)
    };
    match begin.await {
        Err(Error { code: Code::Corrupt | Code::UnknownTree, .. }) => Ok(()),
        begun => begun,
    }
}

/// Once it is not, the records may be the next tree's.
async fn is_being_dropped(tree: Arc<Tree>) -> Result<()> {
    let now: Descriptor = tree.storage.store.load(&names::descriptor(&tree.name), &Trace::default()).await?;
    if now.state == State::Dropping && now.current.id == tree.id {
        Ok(())
    } else {
        Err(unknown_tree(&tree.name))
    }
}

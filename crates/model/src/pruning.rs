//! A **pass** removes old nodes from a tree that is still written, while writers fork from them.
//!
//! The old nodes are a root and its child. So a set of them that has its ancestors is a number: the first 0, 1 or 2.
//!
//! 1. The leader marks the nodes that are needed, and stores those marks as the **bar**.
//! 2. It ends every partition's epoch, and breaks the seal of any takeover. A later owner refuses parents beyond the bar.
//! 3. It marks again, **seals** the descriptor, and then looks whether the store has gone back.
//! 4. A swap that finds the seal makes those marks the **verdict**. The other nodes are then removed, in any order.
//!
//! A parent's owner vouches from its cache, so it does that at any time, even for a removed node. A node that is paused or
//! dead only takes no step. A piece lands only in its open epoch, since `hand_over` has the details.

use crate::explore::{Model, assert_needed, assert_safe, first_of};

const OLD: u8 = 2;
/// Each one's partition, and the old node that its batch forks from, counted from 1. The first has its epoch at the start.
const OWNERS: [(usize, u8); 3] = [(0, 2), (0, 2), (1, 1)];

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Pass {
    #[default]
    None,
    Barred(Bar),
    Removing,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Bar {
    leader: usize,
    marks: u8,
    /// By this leader.
    is_sealed: bool,
    /// Some leader has sealed it, so it can no longer be withdrawn.
    is_final: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Descriptor {
    pass: Pass,
    /// How many of the old nodes the last verdict has condemned.
    condemned: u8,
    /// The tree has a second partition.
    has_grown: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Stored {
    descriptor: Descriptor,
    epochs: [Epoch; 3],
    children: [bool; 3],
    removed: [bool; OLD as usize],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Epoch {
    #[default]
    None,
    Sealed,
    Open,
    Ended,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Owner {
    #[default]
    Idle,
    /// It has read the descriptor, and takes parents up to this one.
    Knows(u8),
    Sent,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Leader {
    #[default]
    Idle,
    /// Its swap needs this descriptor.
    Marked(Descriptor, u8),
    /// It has still to end the epochs of the partitions in this range.
    Barred(usize, usize),
    MarkedAgain(u8),
    Sealed(u8),
    /// Its swap is on its way.
    Decided(u8),
    Gone,
}

/// With `BACK` the store goes back once, and there is one leader. Otherwise there are two, and a recovery.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Pruning<const BACK: bool> {
    store: Stored,
    copy: Option<Stored>,
    is_back: bool,
    owners: [Owner; 3],
    leaders: [Leader; 2],
    /// A manifest that the leader has read is lost, or a withdrawal, which ends the cluster's uptime.
    would_notice_a_loss: bool,
    is_recovered: bool,
    has_refused_a_node_that_stays: bool,
}

impl<const BACK: bool> Default for Pruning<BACK> {
    fn default() -> Self {
        Pruning {
            store: Stored { epochs: [Epoch::Open, Epoch::None, Epoch::None], ..Stored::default() },
            copy: None,
            is_back: false,
            owners: [Owner::Knows(OLD), Owner::Idle, Owner::Idle],
            leaders: Default::default(),
            would_notice_a_loss: false,
            is_recovered: false,
            has_refused_a_node_that_stays: false,
        }
    }
}

impl Stored {
    /// The old nodes above a young one.
    fn needed(&self) -> u8 {
        (0..3).filter(|&owner| self.children[owner]).map(|owner| OWNERS[owner].1).max().unwrap_or(0)
    }

    fn left(&self) -> u8 {
        self.removed.iter().take_while(|is_removed| !**is_removed).count() as u8
    }

    fn allowed(&self, without: &str) -> u8 {
        match self.descriptor.pass {
            Pass::Barred(Bar { marks, .. }) if without != "the bar" => marks,
            Pass::None if without == "the verdict after its pass" => OLD,
            _ => OLD - self.descriptor.condemned,
        }
    }

    fn end_epochs(&mut self, partition: usize, ends: impl Fn(Epoch) -> bool) {
        for owner in (0..3).filter(|&owner| OWNERS[owner].0 == partition) {
            if self.epochs[owner] != Epoch::None && ends(self.epochs[owner]) {
                self.epochs[owner] = Epoch::Ended;
            }
        }
    }
}

impl<const BACK: bool> Pruning<BACK> {
    fn owner_steps(&self, owner: usize, without: &str, out: &mut Vec<(&'static str, Self)>) {
        let ((partition, parent), store) = (OWNERS[owner], self.store);
        let is_early = ["the read after the seal", "a check by the child's owner"].contains(&without);
        let (epoch, exists) = (store.epochs[owner], partition == 0 || store.descriptor.has_grown);
        if epoch == Epoch::None && exists && (is_early || self.owners[owner] == Owner::Idle) {
            step!(out, self, "takeover seals", t => {
                t.store.end_epochs(partition, |_| true);
                t.store.epochs[owner] = Epoch::Sealed;
            });
        }
        match self.owners[owner] {
            Owner::Idle if epoch == Epoch::Sealed || is_early => {
                // A parent's owner may have no epoch to end, and so know nothing.
                let allowed =
                    if without == "a check by the child's owner" { OLD } else { store.allowed(without) };
                step!(out, self, "takeover reads", t => t.owners[owner] = Owner::Knows(allowed));
            }
            Owner::Knows(_) if epoch == Epoch::Sealed => {
                step!(out, self, "epoch opens", t => t.store.epochs[owner] = Epoch::Open);
            }
            Owner::Knows(allowed) if epoch == Epoch::Open => {
                step!(out, self, "owner reads", t => t.owners[owner] = Owner::Knows(store.allowed(without)));
                if parent <= allowed {
                    step!(out, self, "send", t => t.owners[owner] = Owner::Sent);
                } else if without == "a retryable refusal before the verdict" {
                    step!(out, self, "REMOVED", t => t.has_refused_a_node_that_stays = parent <= store.needed());
                }
            }
            Owner::Sent if epoch == Epoch::Open || without == "the fence" && epoch == Epoch::Ended => {
                step!(out, self, "child lands", t => t.store.children[owner] = true);
            }
            _ => {}
        }
    }

    fn leader_steps(&self, me: usize, without: &str, out: &mut Vec<(&'static str, Self)>) {
        let (store, descriptor) = (self.store, self.store.descriptor);
        let own = match descriptor.pass {
            Pass::Barred(bar) if bar.leader == me => Some(bar),
            _ => None,
        };
        let partitions = |descriptor: Descriptor| 1 + usize::from(descriptor.has_grown);
        match (self.leaders[me], descriptor.pass) {
            (Leader::Idle, Pass::Barred(bar)) => step!(out, self, "successor bars", t => {
                t.store.descriptor.pass = Pass::Barred(Bar { leader: me, is_sealed: false, ..bar });
                t.leaders[me] = Leader::Barred(0, if without == "a successor's own barrier" { 0 } else { partitions(descriptor) });
            }),
            (Leader::Idle, pass) if pass == Pass::None || without == "one pass at a time" => {
                // Each pass may have other rules.
                for by_rule in [0, store.left()] {
                    step!(out, self, "mark", t => t.leaders[me] = Leader::Marked(descriptor, by_rule.max(store.needed())));
                }
            }
            (Leader::Marked(seen, marks), pass)
                if (seen.pass, seen.condemned) == (pass, descriptor.condemned) =>
            {
                let counted = if without == "the partitions as of the bar" { seen } else { descriptor };
                step!(out, self, "bar", t => {
                    t.store.descriptor.pass = Pass::Barred(Bar { leader: me, marks, is_sealed: false, is_final: false });
                    t.leaders[me] = Leader::Barred(0, partitions(counted));
                });
            }
            (Leader::Barred(next, end), _) if next < end => step!(out, self, "end epochs", t => {
                t.store.end_epochs(next, |epoch| match epoch {
                    Epoch::Open => without != "ending the epochs",
                    _ => without != "breaking the seals",
                });
                t.leaders[me] = Leader::Barred(next + 1, end);
            }),
            (Leader::Barred(..), _) if let Some(Bar { marks, .. }) = own => {
                let marks = match without {
                    "marking again" => marks,
                    "the bar's marks in the verdict" if self.is_recovered => store.needed(),
                    _ => marks.max(store.needed()),
                };
                step!(out, self, "mark again", t => t.leaders[me] = Leader::MarkedAgain(marks));
            }
            (Leader::MarkedAgain(marks), _) if let Some(bar) = own => step!(out, self, "seal", t => {
                let is_final = without != "no withdrawal after the seal";
                t.store.descriptor.pass = Pass::Barred(Bar { is_sealed: true, is_final, ..bar });
                t.leaders[me] = Leader::Sealed(marks);
            }),
            (Leader::Sealed(marks), _)
                if !self.would_notice_a_loss || without == "the look after the seal" =>
            {
                step!(out, self, "look", t => t.leaders[me] = Leader::Decided(marks));
            }
            (Leader::Decided(marks), _)
                if own
                    .is_some_and(|bar| bar.is_sealed || without == "the seal in the verdict's condition")
                    || without == "the verdict's condition" =>
            {
                step!(out, self, "VERDICT", t => {
                    t.store.descriptor = Descriptor { pass: Pass::Removing, condemned: OLD - marks, ..descriptor };
                    t.leaders[me] = Leader::Gone;
                });
            }
            _ => {}
        }
    }

    fn other_steps(&self, out: &mut Vec<(&'static str, Self)>) {
        let (store, descriptor) = (self.store, self.store.descriptor);
        step!(out, self, "grow", t => t.store.descriptor.has_grown = true);
        let condemned = usize::from(OLD - descriptor.condemned)..OLD.into();
        match descriptor.pass {
            Pass::Barred(Bar { is_final: false, .. }) => {
                step!(out, self, "withdraw", t => t.store.descriptor.pass = Pass::None)
            }
            Pass::Removing if !store.removed[condemned.clone()].contains(&false) => {
                step!(out, self, "pass ends", t => t.store.descriptor.pass = Pass::None);
            }
            _ => {}
        }
        // A removal may come late, when the next pass has begun.
        condemned.for_each(|node| step!(out, self, "REMOVE", t => t.store.removed[node] = true));
        match self.copy {
            None if !BACK && store.children[0] && store.epochs[0] == Epoch::Ended => {
                step!(out, self, "a recovery gives a child up", t => (t.store.children[0], t.is_recovered) = (false, true));
            }
            None if BACK && !self.is_back => step!(out, self, "COPY", t => t.copy = Some(store)),
            Some(copy) => step!(out, self, "ROLLBACK", t => {
                (t.store, t.copy, t.is_back) = (copy, None, true);
                let ended = match self.leaders[0] {
                    Leader::Idle | Leader::Marked(..) => 0,
                    Leader::Barred(next, _) => next,
                    _ => 2,
                };
                t.would_notice_a_loss = (0..3).any(|at| OWNERS[at].0 < ended && copy.epochs[at] != store.epochs[at])
                    || descriptor.pass == Pass::None && copy.descriptor.pass != Pass::None;
                // A takeover does not go on in a store that has gone back, as `hand_over` shows.
                for at in (0..3).filter(|&at| copy.epochs[at] != Epoch::Open && self.owners[at] != Owner::Idle) {
                    t.store.epochs[at] = Epoch::Ended;
                }
            }),
            None => {}
        }
    }
}

impl<const BACK: bool> Model for Pruning<BACK> {
    fn steps(&self, without: &str, out: &mut Vec<(&'static str, Self)>) {
        (0..3).for_each(|owner| self.owner_steps(owner, without, out));
        (0..if BACK { 1 } else { 2 }).for_each(|leader| self.leader_steps(leader, without, out));
        self.other_steps(out);
    }

    fn violation(&self, _: &str) -> Option<&'static str> {
        first_of([
            (self.store.needed() > self.store.left(), "a saved node's ancestor is removed"),
            (self.has_refused_a_node_that_stays, "an append gets `removed` for a parent that stays"),
        ])
    }

    /// A fork has spared the root, and its child is gone.
    fn is_goal(&self) -> bool {
        self.store.removed == [false, true] && self.store.children[2] && self.is_back == BACK
    }
}

#[test]
fn a_pass_removes_no_ancestor_of_a_fork() {
    assert_safe::<Pruning<false>>();
    assert_needed::<Pruning<false>>(&[
        "the bar",
        "a check by the child's owner",
        "ending the epochs",
        "the fence",
        "breaking the seals",
        "the read after the seal",
        "the partitions as of the bar",
        "a successor's own barrier",
        "marking again",
        "the bar's marks in the verdict",
        "the verdict's condition",
        "the verdict after its pass",
        "one pass at a time",
        "a retryable refusal before the verdict",
    ]);
}

#[test]
fn nor_does_it_in_a_store_that_goes_back() {
    assert_safe::<Pruning<true>>();
    assert_needed::<Pruning<true>>(&[
        "the seal in the verdict's condition",
        "the look after the seal",
        "no withdrawal after the seal",
    ]);
}

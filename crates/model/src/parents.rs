//! A parent, its child and its grandchild, each in another partition and log.
//!
//! A node's owner asks its parent's owner, writes, and then checks the proof that it was given. The owner that has committed
//! the parent gives its mark. Any other first checks the ties of what it has read, and is asked again after the write.
//! Only an heir's epoch shows that the store has not gone back since that check, so other owners' ties are checked anew.
//! An heir answers its own writers, be it for a new node, a resend or a seal, only after a check that follows its takeover.
//! A merge needs a search for orphans, unless an earlier one still holds, and has seen the piece if that is inherited.
//!
//! An owner that is late only takes no step. A log is one key here, since `look` has the details.

use crate::explore::{Model, assert_needed, assert_safe, first_of};

const NODES: usize = 3;

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Stored {
    /// The nonce of the request that brought the node, or 0.
    node: u8,
    /// A later slot says that the node's checks have passed. Only a variant writes that.
    is_noted: bool,
    /// The heir's epoch.
    has_heir: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Append {
    #[default]
    Unsent,
    Sent(Proof),
    Written(Proof, u8),
    /// Its checks have passed, and its record meets a stall. Only a variant relies on those checks afterwards.
    Stalled(u8),
    Acknowledged(u8),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Proof {
    Nothing,
    Mark(u8),
    Tie,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Owner {
    #[default]
    Writer,
    Dead,
    /// It has read the node, and has not taken the partition over.
    Reader {
        is_rooted: bool,
    },
    Heir {
        has_node: bool,
        is_rooted: bool,
        came_after_the_loss: bool,
    },
}

/// With `ALONE`, one log goes back without the others, as in one of several stores.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Parents<const ALONE: bool> {
    store: [Stored; NODES],
    copy: Option<[Stored; NODES]>,
    is_back: bool,
    appends: [Append; NODES],
    owners: [Owner; NODES],
    /// A search has found no orphan, and the owners have been the same since.
    is_searched: bool,
    /// The nodes that it has seen.
    searched: [bool; NODES],
    has_acknowledged_an_orphan: bool,
    has_merged_an_orphan: bool,
}

impl<const ALONE: bool> Parents<ALONE> {
    fn has(&self, node: usize) -> bool {
        self.store[node].node != 0
    }

    fn has_parent_of(&self, node: usize) -> bool {
        node == 0 || self.has(node - 1)
    }

    fn lacks_an_ancestor_of(&self, node: usize) -> bool {
        (0..node).any(|ancestor| !self.has(ancestor))
    }

    /// Whether its owner finds a node in the store, when it is asked about a tie.
    fn is_confirmed(&self, node: usize, without: &str) -> bool {
        match (self.owners[node], self.appends[node]) {
            (Owner::Writer, Append::Acknowledged(nonce)) => self.store[node].node == nonce,
            (Owner::Heir { has_node: true, .. }, _) => {
                self.has(node) && (self.store[node].has_heir || without == "the heir's look at its epoch")
            }
            // It knows no nonce.
            (Owner::Reader { .. }, _) => self.has(node),
            _ => false,
        }
    }

    /// The same, and the ties that its owner hands back hold too.
    fn is_found(&self, node: usize, without: &str) -> bool {
        let hands_back = match self.owners[node] {
            Owner::Heir { is_rooted, .. } => !is_rooted && without != "following an heir's ties",
            Owner::Reader { is_rooted } => !is_rooted || without != "following a reader's ties each time",
            _ => false,
        };
        self.is_confirmed(node, without) && (!hands_back || self.ties_hold(node, without))
    }

    fn ties_hold(&self, node: usize, without: &str) -> bool {
        node == 0 || self.is_found(node - 1, without)
    }

    /// What the owner of this parent gives with it.
    fn proof_of(&self, parent: usize, without: &str) -> Option<Proof> {
        match (self.owners[parent], self.appends[parent]) {
            (_, Append::Acknowledged(_)) if without == "asking about a cached parent" => Some(Proof::Nothing),
            // As when the child's owner reads the parent from a late owner's log.
            _ if without == "waiting for the owner" && self.has(parent) => Some(Proof::Tie),
            (Owner::Writer, Append::Acknowledged(nonce)) => Some(Proof::Mark(nonce)),
            (Owner::Writer, Append::Written(_, nonce)) if without == "the parent's own checks" => {
                Some(Proof::Mark(nonce))
            }
            (Owner::Heir { has_node: true, is_rooted: true, .. } | Owner::Reader { is_rooted: true }, _) => {
                Some(Proof::Tie)
            }
            _ => None,
        }
    }

    fn holds(&self, proof: Proof, parent: usize, without: &str) -> bool {
        match proof {
            Proof::Nothing => true,
            Proof::Mark(_) if without == "the mark's nonce" => self.has(parent),
            Proof::Mark(nonce) => self.store[parent].node == nonce || without == "checking the mark",
            Proof::Tie if without == "waiting for the owner" => self.has(parent),
            Proof::Tie => self.is_found(parent, without) || without == "asking again after the write",
        }
    }

    fn store_steps(&self, without: &str, out: &mut Vec<(&'static str, Self)>) {
        for node in 0..NODES {
            if self.appends[node] != Append::Unsent && !self.has(node) {
                step!(out, self, ["parent lands", "child lands", "grandchild lands"][node], t => t.store[node].node = 1 + self.is_back as u8);
            }
            if without == "checking what a slot calls checked"
                && matches!(self.appends[node], Append::Acknowledged(_))
                && self.has(node)
            {
                step!(out, self, "a later slot lands", t => t.store[node].is_noted = true);
            }
        }
        let Some(copy) = self.copy else {
            if !self.is_back {
                step!(out, self, "COPY", t => t.copy = Some(self.store));
            }
            return;
        };
        for logs in [0..NODES, 0..1, 1..2, 2..3].into_iter().filter(|logs| (logs.len() == 1) == ALONE) {
            // A search counts only once the witnesses stand for the logs that have ended.
            let is_witnessed =
                logs.clone().any(|at| self.owners[at] != Owner::Writer && copy[at] != self.store[at]);
            step!(out, self, "ROLLBACK", t => {
                t.store[logs.clone()].copy_from_slice(&copy[logs]);
                (t.copy, t.is_back) = (None, true);
                t.is_searched &= !is_witnessed;
            });
        }
    }

    fn append_steps(&self, node: usize, without: &str, out: &mut Vec<(&'static str, Self)>) {
        match self.appends[node] {
            Append::Unsent => {
                let proof = if node == 0 { Some(Proof::Nothing) } else { self.proof_of(node - 1, without) };
                let is_early = without == "the check's place after the write" && node > 0;
                if let Some(proof) = proof.filter(|&proof| !is_early || self.holds(proof, node - 1, without))
                {
                    step!(out, self, "send", t => t.appends[node] = Append::Sent(if is_early { Proof::Nothing } else { proof }));
                }
            }
            Append::Sent(proof) if self.has(node) => {
                step!(out, self, "reply", t => t.appends[node] = Append::Written(proof, self.store[node].node));
            }
            Append::Written(proof, nonce) if node == 0 || self.holds(proof, node - 1, without) => {
                // A log that goes back alone can take any ancestor away. Only the next owner of its child notices that.
                let must_know = !ALONE
                    || node > 0
                        && matches!(self.owners[node - 1], Owner::Heir { came_after_the_loss: true, .. })
                        && proof == Proof::Tie;
                step!(out, self, "ACK", t => {
                    t.appends[node] = Append::Acknowledged(nonce);
                    t.has_acknowledged_an_orphan = !self.has_parent_of(node) || must_know && self.lacks_an_ancestor_of(node);
                });
                if without == "a new check after a stall" {
                    step!(out, self, "stall", t => t.appends[node] = Append::Stalled(nonce));
                }
            }
            Append::Stalled(nonce) if self.store[node].node == nonce => {
                step!(out, self, "ACK", t => t.has_acknowledged_an_orphan = !self.has_parent_of(node));
            }
            _ => {}
        }
    }

    fn successor_steps(&self, node: usize, without: &str, out: &mut Vec<(&'static str, Self)>) {
        let heir = |is_rooted| Owner::Heir {
            has_node: self.has(node),
            is_rooted,
            came_after_the_loss: self.is_back,
        };
        match self.owners[node] {
            Owner::Dead => {
                step!(out, self, "take over", t => (t.store[node].has_heir, t.owners[node]) = (true, heir(false)));
                if self.has(node) {
                    step!(out, self, "read", t => t.owners[node] = Owner::Reader { is_rooted: false });
                }
            }
            Owner::Reader { is_rooted } => {
                let stays_rooted = is_rooted && without == "a new check after a takeover";
                step!(out, self, "take over", t => (t.store[node].has_heir, t.owners[node]) = (true, heir(stays_rooted)));
                if self.ties_hold(node, without) {
                    step!(out, self, "reader checks", t => t.owners[node] = Owner::Reader { is_rooted: true });
                }
            }
            Owner::Heir { has_node: true, is_rooted, came_after_the_loss } => {
                if self.ties_hold(node, without) || self.store[node].is_noted || without == "the heir's check"
                {
                    step!(out, self, "heir checks", t => t.owners[node] = Owner::Heir { has_node: true, is_rooted: true, came_after_the_loss });
                }
                // An heir that takes its own later commit for a check is the same variant.
                let may_answer = is_rooted || without == "the heir's check before any answer";
                if may_answer && self.is_confirmed(node, without) && !ALONE {
                    step!(out, self, "heir ANSWERS", t => t.has_acknowledged_an_orphan = self.lacks_an_ancestor_of(node));
                }
            }
            _ => {}
        }
    }

    fn merge_steps(&self, without: &str, out: &mut Vec<(&'static str, Self)>) {
        // Merges are safe even if no tie is followed further.
        let has_parent = |node: usize| node == 0 || self.is_confirmed(node - 1, without);
        let is_clean = (0..NODES).all(|node| !self.has(node) || has_parent(node));
        if is_clean {
            step!(out, self, "search", t => (t.is_searched, t.searched) = (true, self.store.map(|stored| stored.node != 0)));
        }
        let is_own = |node: usize| {
            matches!((self.owners[node], self.appends[node]), (Owner::Writer, Append::Acknowledged(_)))
        };
        let are_logs_kept = without == "the writers' looks before a merge"
            || (0..NODES).all(|node| !is_own(node) || self.is_confirmed(node, without));
        let may_merge = is_clean || self.is_searched && are_logs_kept || without == "the search";
        for node in (0..NODES).filter(|&node| may_merge && self.has(node)) {
            let is_seen =
                is_clean || self.searched[node] || without == "a search that has seen an inherited piece";
            if is_own(node) || is_seen && has_parent(node) {
                step!(out, self, "MERGE", t => t.has_merged_an_orphan = self.lacks_an_ancestor_of(node));
            }
        }
    }
}

impl<const ALONE: bool> Model for Parents<ALONE> {
    fn steps(&self, without: &str, out: &mut Vec<(&'static str, Self)>) {
        self.store_steps(without, out);
        self.merge_steps(without, out);
        for node in 0..NODES {
            match self.owners[node] {
                Owner::Writer => {
                    self.append_steps(node, without, out);
                    step!(out, self, "kill", t => {
                        t.owners[node] = Owner::Dead;
                        t.is_searched &= without == "a new search for new owners";
                    });
                }
                _ => self.successor_steps(node, without, out),
            }
        }
    }

    fn violation(&self, _: &str) -> Option<&'static str> {
        first_of([
            (self.has_acknowledged_an_orphan, "an append is acknowledged below a lost node"),
            (self.has_merged_an_orphan, "an orphan is merged"),
        ])
    }

    fn is_goal(&self) -> bool {
        let has_heirs = self.owners[..2].iter().all(|owner| matches!(owner, Owner::Heir { .. }));
        self.is_back && has_heirs && matches!(self.appends[2], Append::Acknowledged(_))
    }
}

/// Either sort of rollback needs these.
const RULES: [&str; 9] = [
    "asking about a cached parent",
    "waiting for the owner",
    "checking the mark",
    "the check's place after the write",
    "asking again after the write",
    "the heir's check",
    "checking what a slot calls checked",
    "the search",
    "the writers' looks before a merge",
];

#[test]
fn a_store_that_goes_back_gets_no_orphan_acknowledged_or_merged() {
    assert_safe::<Parents<false>>();
    assert_needed::<Parents<false>>(&RULES);
    assert_needed::<Parents<false>>(&[
        "the parent's own checks",
        "the mark's nonce",
        "the heir's look at its epoch",
        "a new search for new owners",
        "a search that has seen an inherited piece",
        "the heir's check before any answer",
        "a new check after a takeover",
        "following an heir's ties",
        "following a reader's ties each time",
    ]);
}

#[test]
fn nor_does_one_of_several_stores_that_goes_back_alone() {
    assert_safe::<Parents<true>>();
    assert_needed::<Parents<true>>(&RULES);
    assert_needed::<Parents<true>>(&["a new check after a stall"]);
}

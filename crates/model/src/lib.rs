//! Small models of the log's protocol. Each test explores every interleaving of one, and then of its **variants**, which lack
//! a rule and must break a promise. `--nocapture` prints the shortest way in which each does.
//!
//! | model | shows |
//! |---|---|
//! | `place` | a slot's three keys give one verdict, although an object is lost |
//! | `look` | a writer's look, and its mark, notice a store that has gone back |
//! | `record` | the record of acknowledgements shows a loss, and a stall's repeated writes do a copy no harm |
//! | `hand_over` | a takeover loses nothing that either owner has acknowledged |
//! | `parents` | no child is acknowledged on a lost parent, and no orphan is merged |
//! | `proof` | a reader sees all that counted before its call, and does not chase an owner that goes on |
//! | `pruning` | a pass over a tree that is still written removes no ancestor of a fork |
//!
//! In all of them a request that was sent may land at any later time, also twice, and the store goes back at most once.
//! They leave out collection, drops, recoveries and liveness, and share no code with the engine. A change of the protocol
//! begins here.
#![cfg(test)]

/// Adds the step that turns `$state` into `$next` by this change.
macro_rules! step {
    ($out:ident, $state:expr, $name:expr, $next:ident => $change:expr) => {{
        let mut $next = *$state;
        $change;
        $out.push(($name, $next));
    }};
}

mod explore;
mod hand_over;
mod look;
mod parents;
mod place;
mod proof;
mod pruning;
mod record;

# A group's `newest` was wrong around a step of the time

**Found by:** the developer of [the first fix](newest-under-skewed-clocks.md), a model, who listed it as what that fix rests on.

**How it showed.** The store's clock was set back by an hour while the nodes were down. All 40 later counts named a crash from before, also once the clock was right again,
since nodes that restarted one by one took over each other's time.

**Cause.** The cluster's time could step back, in three ways. A cluster that started took it from the store. A coordinator set it by the store every 6 hours. And a new coordinator
that first heard from another new node gave its own guess to the old members. A step forward was wrong too, until every member had heard of it.

**Fix.** The time never steps back. The roster records it, and a node that starts goes on from there. The coordinator takes the latest time of any member. A time that is ahead of the
store's runs 0.1% slower. After a step forward, a commit is acknowledged only when the step has had time to reach the others, or has been outlasted.

**Not taken.** Ordering each partition by its slots leaves two partitions misordered. Catching up faster needs every member to know the rate, and so a new protocol.
Waiting for the store's clock stops appends for as long as it was set back.

**What it rests on.** Members that serve get their heartbeats through within 0.6 s of a step, and the roster was written within 2.7 s of the last commit before all nodes stopped.
A tree that is restored into a cluster with an earlier time keeps its later stamps.

**Cost.** If the store's clock was far ahead, `newest_ms` stays ahead until the operator deletes the roster. A restart of all nodes within 2 s may put the time ahead by as much.
Commits in the first 0.6 s after such a restart wait for its end. The roster has six more bytes at its end, which 0.5.0 passes over, so its version stays.

**Tests.** `stamps_stay_in_order_when_the_stores_clock_steps_either_way`, `stamps_stay_in_order_when_a_new_coordinator_hears_a_new_member_first`, and the script
`newest_is_wrong_after_the_stores_clock_steps`.

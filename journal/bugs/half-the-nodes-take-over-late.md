# Half of the nodes take over 3 s to replace their coordinator (open)

- **Found in** the project's own journal.
- **Shows as** appends that wait over 3 s, and under 6, when the coordinator dies and no majority is left: with two nodes that both have clients, or with two of four. With three of five left they [resume within 3 s](owner-that-dies-with-the-coordinator.md).
- **Cause.** Those that are left cannot tell a death from a cut. They wait until the roster has gone unwritten for 3.2 s, since a coordinator that lives may put its renewal off for 2.7 s. The poll, the roster's write and the takeover follow.
- **Not fixed,** and no change was built. To keep 3 s the wait would have to be about 2 s. A store may take one write a second to a name, and a renewal waits so that a suspension need not. Coordinators of 0.4.0 and 0.5.0 go on renewing after up to 2.7 s,
  so in an upgrade two sides of a cut would keep unseating each other. A refused connection is no proof of a death either: a firewall gives the same.
- **Tests,** expected to fail: `the_other_of_two_nodes_takes_over_within_3_s`, `half_of_the_nodes_take_over_within_3_s_from_a_coordinator_that_dies_with_an_owner`.

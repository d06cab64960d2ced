# An owner that died with the coordinator kept its partitions for over 3 s

- **Found in** the project's own journal.
- **Showed as** appends that waited over 3 s in about three histories of ten, with three of five nodes left.
- **Cause.** The new coordinator has no record of any member, and gave each the 1.4 s of one that has lately been late. That came on top of the election.
- **Fix**, in `health.rs`. A member from which it has had no sign at all gets the usual 0.7 s, if most of its peers answer promptly.
- **Cost.** A member that pauses for 0.7 to 1.4 s just as a coordinator begins is suspended, as a steady one is at other times.
- **Not covered.** [Half of the nodes, or fewer](half-the-nodes-take-over-late.md).
- **Test.** `most_of_the_nodes_take_over_within_3_s_from_a_coordinator_that_dies_with_an_owner`, which was expected to fail.

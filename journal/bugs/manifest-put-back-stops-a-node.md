# A manifest that came back stopped a node

**Found by** the developer of the tests, a model, on taking an excuse out of the seeds. Those that lose objects had let any node stop for any reason.

**How it showed.** About one such seed in 40 stopped a node, most often naming a lost manifest. 2001100010125 was one.

**Cause.** A node that finds its manifest absent sets out to write it again. If it had been put back by then, or another node had written it, that gave "not rebuilt".
The node then went on with the empty manifest that it had read before, and took that for a rollback.

**Fix.** It reads the manifest again in either case. A node that has seen the manifest closed keeps that.

**Left.** A node still stops if the manifest that it has seen cannot be written again: that of a tree whose drop it has not noticed, or of a partition with no receipt yet.
That was 5 of 1,500 seeds that lose objects. Nothing tells those from a rollback, short of another record. `no_lost_manifest_ends_a_node` is expected to fail.

**Test.** `a_manifest_that_is_put_back_while_a_node_sets_out_to_write_it_again_stops_nobody`.

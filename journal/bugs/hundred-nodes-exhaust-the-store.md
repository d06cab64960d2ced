# A hundred nodes used up the store's files

- **Found in** 0.3.0.
- **Showed as** "Too many open files" in the stand-in store, and appends that failed for two minutes.
- **Cause.** Each node had up to 2,048 reads in flight however many nodes there were, and used more of them as the store slowed. The stand-in accepted connections until it had no file left for its disk.
- **Fix.** While a lane's requests usually take over 0.5 s, a node keeps to its part of 4,096. A fixed part was rejected: it would slow a large cluster on a store that is well.
  The stand-in accepts only as many connections as it has files for, and closes the last quarter after each request, so that those in its backlog get a turn.
- **Cost.** On a store that is slow whatever its load, each of nine nodes has 455 reads in flight where it had 2,048.
- **Test.** `a_node_among_a_hundred_has_few_reads_at_a_store_for_as_long_as_that_is_slow`; the script `crowded_standin_runs_out_of_files`.
- **Not shown.** `hundred_nodes_exhaust_the_store` takes a whole machine and was not run again, so it keeps its mark.

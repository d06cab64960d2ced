# A pruning did not end after a rollback

**Found** by the sweep of 0.8.0, in the seeds 3750900025799, 3250900046198 and 3750900052199. They were traced with that release's build.

**Cause.** I expected a wait that the rollback had made endless. The rollback has no part in it. All three have a store of 150 ms, blocks of two to four nodes, and a cache of 20 kB or none.
The leader was finding the causes of 32 bugs, one after another, at 5 to 80 s each. The first seed had finished them 4 s before the simulation gave up.

**Fix.** After the first bug, which finds the controls, eight are asked side by side. One that fails in company is tried again alone, so a small node fails no pruning that it used to finish.
In the story, the findings took 58.7 s one by one, and take 17.6 s.

**The third seed** still ran out of patience. The guess was admission on its nodes of 1 MiB, and that stayed unproved.
Each bug's question also counted the tree's bugs again, and read histories that the controls already had. With those shared the seed passes, and it is in `failed-seeds.txt`. It failed on the build just before. The two savings were not measured apart.
A later change led it to a larger tree, with which it [passes by one second](../a-move-starts-no-job.md#two-tests-that-kept-it-out-at-first).

**Test.** `pruned_answers::a_pruning_without_a_cache_on_a_slow_store_finds_the_causes_of_many_bugs_side_by_side`.

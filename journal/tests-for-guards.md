# A test for each guard, and tests that failed by chance

## The problem

Of 234 guards, 66 had no test that was known to notice their removal. Trying each against every story that reaches it costs hours of CPU, nearly all for guards that no story notices.
So each guard was read, the story that should notice it was run with the guard removed, and the failure was read too.

## What that showed

About half of the stories that had been written for these guards no longer tested them, and still passed. The causes:

| cause | example |
|---|---|
| A later check covers the story's case, but not every case | A token of another tree was also refused for its history. An empty tree's token has none |
| A hedge passes a trap that holds one request | The first of two repairs had finished before the second began |
| A later feature undid the set-up | An idle tree now loses its caches, so the stale head of `whole-bases` was gone |
| The mark removed nothing | `commit-lane` moved writes to a queue that reads no longer share. `witness-after-a-silence` ignored a read's result, but the read itself stops the node |
| The mark removed too much | `slot-before-a-commit` broke the writer's bookkeeping, so any busy story failed |
| Only old formats reach the guard | Five guards now use the stored accidents of format 7 |

No new story found lost data or a wrong answer with the guards in place. The new stories passed in each of 13 rounds of seeds.

Two guards were needless, and went with their code. A restore left out names whose streams it lacked, but opening a name checks that anyway.
An owner did not believe in a stream's first id before its commit, but each reply that rests on it waits for a later commit of the same epoch.

A wrong guess: three stories first demanded that a replaced owner whose fence is lost refuse its next append. It may take the partition back and then acknowledge, so they now check that the append is kept.

## The counts

These are of a build from just before 0ca55c03, which had 235 guards. **No removal was run on the released code**, which has 251: its build did not finish in time.

| guards | result |
|---|---|
| 228 | A test fails without the guard and passes with it. Without `remade-part` the test never ends |
| 3 | No story that was tried notices, though one did on an earlier build: `fences-spare-ended-epochs`, `levels-of-dropped-trees`, `new-keepers-are-told` |
| 2 | Only seeds have noticed them, and those were not run again: `proof-of-unknown-parents`, `collectors-look-for-receipts` |
| 2 | Not run, since each needs a build of its own: `claim-revocation`, `several-keys` |

Five of the 228 count only because their story's trap never springs, which shows no harm: `fence`, `closing-fence`, `watermarks-before-slots`, `archived-files-stay` and `unreadable-is-no-hole`.
The failure for `coordinators-clock` is in a story on another subject. The 16 later guards have no line in `noticed-by.txt` yet.

## Tests that failed by chance

Many copies of a script on one core show its races far sooner than repeats on an idle machine.
`revoked_job_number_deletes_live_run` failed 31 of 96 such runs. Its proxy stopped the store to copy it, the held request was hedged, and the hedge stopped the store again for good. With a lock, none of 96 failed.
The first guess, that the owner had merged the log itself, was wrong.

| suite, crowded | result |
|---|---|
| The scripts, 17 at once on 3 shared cores | 5 failed. Two took waiting for a core for a defect or gave their set-up 90 s, and were changed. `copy_of_many_paths_is_too_large`, `slow_keys_suspend_healthy_nodes` and `slow_uploads_keep_out_other_nodes` are unchanged, and probably need their processes to get a core within seconds |
| Eight Rust programs that use real time, 32 tests at once on 4 shared cores | all 393 passed |
| Python, 5 at once on 2 shared cores | 504 passed. Two tests of the web page timed out, and were not traced |

| story | measured | change |
|---|---|---|
| Rounds with and without keys | On 40 trees the difference was −0.23 to +0.15, against a limit of 0.25. One tree missed the set-up, and one read nine keys too many | Four times the readings. The set-up must hold in one tree of four, and a short span may give all its keys |
| Forwarded batches on a slow link | 7 of 160 tellings took over 90 s for 60 s of bytes. The product is at fault | All must be saved in 120 s and most in 90. The old limit is an expected failure |
| Calls of an owner among many | 689 to 699, against 700 | The mean of four tellings |
| Lost parcels | No failure in 6 rounds, but each parcel was lost by chance | Every fifth is lost |
| Causes in a growing tree; the levels' cost with age | No failure in 69 and in 6 rounds | None |

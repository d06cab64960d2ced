# Very many kinds passed `--memory`

**Found by:** the testers of questions and of the write path, both models.

**How it showed.** Counts that name 5,000 kinds took a node of 512 MiB to several times that. So did 64 clients of one path whose events have 100,000 kinds. Many long kinds took a node of 256 MiB to 496.

| cause | fix |
|---|---|
| A question scanned the index for all its kinds at once, in every file of 8 banks | As many kinds as fit in its place are scanned at once. Each is first asked for 32 rows, only four go on to more, and none looks past the ids that are already enough |
| A span's head lists its kinds, and a path opened all its spans' heads as a light query | Their sizes are known from the rows. Over a sixteenth of their cache, and 4 MiB, the path needs a place and is resolved a placeful at a time. A union keeps no kinds but its own |
| A question that came while another was still reading the logs took them for freshly read. Its snapshot then checked every slot's heads, before any admission | A log counts as read only once that has ended |
| A scan read 256 heads of blocks at once, whatever their size | It reads 2 MiB of them |
| A description, or a suggestion for an unknown kind, held five lists of 65,536 kinds | It reserves them in the memory for decoding, reads the table 4,096 rows at a time, and on a small node counts one partition at a time |

**A wrong guess.** I blamed the 496 MiB on the lists of kinds. Those came to 239 MiB at most. Trying each question on an unmerged log found the snapshot, at up to 731.

**Not taken.** Counting every head against a light query's 128 KiB would have made all deep paths take turns in 32 places, though they share those heads.

**Cost.** Such paths run a few at a time and read their heads again for each query. A union of thousands of them is slow, since it resolves one at a time. Usual paths are as before.

**Tests.** The scripts `many_kinds_memory`, `many_kinds_path_queries_memory` and `many_long_kinds_memory`, and the story `questions_that_come_together_check_no_old_slot_for_their_snapshots`. `paths_whose_spans_list_megabytes_of_kinds_are_resolved_a_stretch_at_a_time` checks the answers.

## Again, with cells

`many_kinds_path_queries_memory` failed now and then, when its levels had not settled. With the compact node stopped it failed at once. Starting that node afterwards showed a second cause, since a backlog is merged into copies.

| the query node's peak, with `--memory 256MiB` | before | after | cause | fix |
|---|---|---|---|---|
| no levels | 603 MiB | 95 | A block's head has 80 KB here. A query looked up 256 at once, and kept them while it waited for a place | Both resolvers count the largest head's contents for each lookup. Past 1 MiB they need a place, and they stay within its size. A step counts its cached heads too |
| levels with copies | 1,081 MiB | 143 | A copy's head lists its kinds, and a query holds the heads of all its path's copies | A chain whose kinds' names pass 128 KiB is stored as rows |

These are single runs of development builds, at a load of 40 to 100. The second "before" had the first fix. Two more runs took 106 MiB without levels, and 142 and 151 with them. In all three the levels had not settled within the 90 s of the script. In a run without the first crowd they settled in 37 s, with a merge, and the node took 147 MiB.

**Cost.** Such paths take a place from their start, so a node of 256 MiB serves two at a time and refuses the rest at once. It answered 2 to 4 of the crowd's queries, where it had answered 16 in a far longer time.
A merge makes the copy before it sees the size, and throws it away. To count kinds first would cost every usual copy a hash for each event.

**Left.** A copy's head may still have 128 KiB of kinds and 256 KiB of digest, and these count against no query. A path with hundreds of such copies relies on the cache to share them. That was not run.

**Tests.** The script, the story `a_path_reads_few_heads_at_once_if_they_list_very_many_kinds`, and `a_chain_with_very_many_kinds_is_no_copy`.

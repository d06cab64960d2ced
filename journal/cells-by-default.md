# Making cells the default

**New trees have levels that are sorted by cell, and every story and seed runs with them.** Until now most stories ran with cells once or never. Running them all
found the faults below. All evidence is from the simulation and from small trees, and nothing here was timed. [changed-tests.md](changed-tests.md#cells-as-the-default) lists the tests that changed.

## What the spans' tests found

| fault | how it showed | remedy |
|---|---|---|
| What a window left out came back only with a repair, and the lag showed 0 | two stories had an exception for it | a job tries again, and the lag counts those slots |
| A top whose path had a damaged block never got its row | `verify` named missing rows after the file was back | the same job keeps up to 4,096 such tops. A first bound of 256 failed a story with 150 branches |
| A compact node whose uploads hang kept its jobs for ever, since such a job never ends | read in the code, and shown by a new story | two stand-ins each take one job over after 14 s |
| A window decoded a whole joined block to take a few of its nodes | read in the code. No test shows it | it decodes only its own nodes |
| A merge kept every page of a cell decoded, and reserved by stored bytes | read in the code | it keeps six times the stored bytes, and decodes again past that. A giant's sweep ends at half a job's memory |
| Once what is put off counted as lag, a pruning waited for it for ever | probably seed 3750900025799, whose store goes back. It was not traced before a change of timing hid it | a pruning waits only for the rest, as it did with spans. No story shows it |
| A node of megabytes moved in every merge | `huge_events_are_not_copied…` | a node of over 1 MiB stays in its block, and pins its parent |
| A tree of three nodes got a window | 89 requests for each of 1,000 trees, where 77 are allowed | no window until a tree has 192 nodes. It now takes 73 |
| A pruned tree's copies repeated their common kinds | read in the code | they no longer do |
| A store that hides every new file had runs made and forgotten at full speed | read in a script of the spans | a merge waits 3.5 s before it reports a file |
| A status left out the spine, the trunks and unfinished merges, and named no builder of a new tier. `rootline_packed_bytes_total` stayed 0 | read in the code | all are shown |
| A light tree waits up to five minutes for its window, and the alert fires after two | read in the code | the gauge leaves that wait out |

**Not fixed:** the manifest names every file of every run, so it grows with the tree. In the story it went from 901 to 6,083 bytes at 16 times the age. The remedy is the tables' one: a run with many
files should name a list of them. That changes every reader of `CellRun::files`, and adds a round to a cold query unless lists are read ahead.

**Also open:**

- A sweep of 360 new seeds was cut off after 13 minutes. It had printed no failure, and no count.
- A builder that is only slow loses a job to each stand-in once, which wastes that work. In `a_backlog_is_shared_…`, merges of 21 and 31 s began again until the 68th second.
- A merge of one cell is still cut into 64 jobs. In that story's tree each of the 63 empty ones read 420 KB.
- Two short runs at 250,000 and 400,000 nodes/s did not show the slow rows of a large tree, whose heads outgrow the cache. A window's 230 tops had 460 exits there, and took under 0.4 s. Rows now have 256 tops in flight for 64, and no gain is shown.
  In the second run, windows took 9 to 27 s beside a first merge, on a compact node with 2 GiB and a machine with a load of 140.

## The stories that failed last

**Many owners.** `an_owner_among_many_…` had a p99 of 422 to 432 ms in three of its four seeds, where 420 is allowed. I found nothing that cells add to an append's wait: the story has no
compact node, labelling takes no request, and a build that only woke its tasks in another order passed. The p99 is that of a few slots in one second, and the bound was within its spread.

Each slot there waits for 31 other owners to look at their logs. An asker used to wait for its own look, even if a later one had passed. Any look that began after the call proves as much, so
the first to pass now answers. That takes no further request. Each row is 24 tellings, in simulated ms:

| build | mean p50 | mean p99 | worst p99 | reads a second for each owner |
|---|---|---|---|---|
| before | 270 | 397 | 432 | |
| the new code, with the early answer switched off | 270 | 392 | 416 | 176 |
| **the new code** | 259 | 380 | 397 | 177 |

Starting the second look after 8 ms in place of 20 gained nothing more in four tellings. Sending each read twice would raise the story's bill by about a sixth, and was not tried.

**A helper that dies.** The trap caught nothing because the story restarted the same three addresses, whose new lives inherit strikes and sit out a probation of minutes. The walk of a subtree was a wrong guess.

**The aged tree** had never run with cells. A cold path's reads grew from 40.5 after a day to 55.1 after a week, where a quarter more is allowed. A new node read ahead the indexes of up to 48 files, 8 and 20 here,
of which a path needs two or three. It now does so for up to 16. A tree of 17 to 48 files may take one more round for a node's first paths.

**The backlogs** were slowed by the merge at rest of a single cell, which is one job. The windows alone took 52, 29, 18.5 and 11 s on 1, 2, 4 and 8 nodes.

**Merges stop after a restart beside damage.** A new story shows it in two of four seeds. A merge makes rows, a row needs a damaged block, and a new life doubts damage for five minutes, so the merge
fails that long. Once three merges wait, windows stop too. Now a merge puts such a row off, if the manifest already records damage.

**Seed 500000000002** passes again by a change of timing. Its failure on a link of 20 kB/s was not traced.

## The decisions

None was measured against its alternative.

| decision | the other way |
|---|---|
| A try reads as a window does, and only then is the run around the slots forgotten | Taking only those slots again forgets nothing, and is far cheaper in the last tier. But a merge has dropped the last blocks before the gap. It may be the better trade for large trees |
| One readable run has its whole range of slots taken again | Taking only what was read would let merges drop the branches that lead into the rest |
| A try picks its range by chance | A cursor in the manifest is one more thing to keep right |
| A query's report only puts a file among those to check. A compact node reads all of it, and damage must last five minutes | Forgetting at once would let one node's bad reads cost hours of sorting |
| A run is forgotten, and then made again | Making it first and swapping it in would destroy nothing while its blocks are unreadable, and keep paths fast meanwhile. It needs runs that overlap |
| A missing file needs a listing that lacks it, and no patience | That is the store's rule for every loss, and what a merge already did |
| Only two members stand in, and only with no job of their own in that tree | With all members, a job that is slow for everyone would pass through them all |
| The spine is still mended only by `--repair` | Its rows need the tops of all runs, which only the check reads |
| A tiny tree's window is put off, and its slots are not marked as taken | Marking them would leave the root's first blocks out of the levels for good |

With one of three builders hanging, the lag reached 36 s in the story, since that node takes new jobs again. A member that has lost a job could rest, but it does not always see that it has.

That explanation was half wrong, as a lag of 51 s then showed. A stand-in revoked a window, but could not claim it: its survey of the partitions' runs began after that window's slots. So the hanging node often took the same slots again, for another 14 s. A stand-in now surveys those slots first, and revokes and claims in one swap. Over nine seeds, the worst lag fell from between 21.7 and 51.5 s to between 21.3 and 21.7 s. The hanging node still takes new jobs, and resting was not tried.

## Wrong guesses

- *A stand-in may revoke all jobs of over 14 s.* On many machines merges took 27 to 70 s, and two idle stand-ins would have revoked them in turn for ever. Now each takes one. No test shows that.
- *Then it should take only jobs that keep failing.* An upload that hangs is tried for ever, so its job never fails.
- *`large_events` ran out of memory in a merge,* and then *in a joined block.* Neither fix changed anything. The simulated store kept each upload's buffer, with all its unused room, and now copies it.
- *A garbled read makes a query report the file.* The store confirms damage first, so a story of that caught no request.
- *Any small tree has rows that are due.* They are due only for merged runs, and a merge makes lost ones again. Two stories found nothing missing.

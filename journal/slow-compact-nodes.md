# A slow compact node only does less

On nine machines the levels' lag was that of the slowest machine's oldest window. That machine took 13 to 30 s for a window and 26 to 45 s for a merge, while the compact machines were 45% idle.
It claimed jobs that then waited for memory, and only a member with no job could take one over.

## The design

| rule | what it replaces |
|---|---|
| A member claims only what fits its free memory, unless it has no job in that tree | Five jobs against the memory for three |
| A late window or job for rows is raced, by a second claim for the same work | Revoking it after 14 s, with a second survey of its slots |
| A merge is taken over if its holder says that a step is overdue, or does not answer | Revoking any merge of 14 s, but only with empty hands |
| A node that was raced rests from urgent jobs, and so does the merges | Nothing: it took the next window at once |
| Only merges with unclaimed jobs count towards stopping the windows | One slow job counted like a whole merge |
| A merge ends only after the one before it | A slow merge found the run that it looked ahead at deleted, and began again |
| A window gives its memory back once it is encoded | It kept it through its uploads |
| A merge of windows ends files at 32 MiB, and uploads one while it makes the next | One upload of up to 250 MB at its end |
| Only a run that spans over a minute is cut into slices | Every run that was a minute old |
| After a window was cut short, the next ones do not pass their size with their last run | In `relay`, most full windows were cut short. This rule's gain was not shown by itself |
| A window that was cut short is followed at once | A pause of up to a turn |
| A merge whose rows meet a slow store leaves them to a retry | It began again |

No stored layout has changed. Two claims with the same work were always legal.

## Measurements

The rules of the table landed together, and were not measured apart.

**Nine machines,** with one of each role a third slower, at 1.5M keyed nodes a second. These are single runs of 120 and 150 s. The last also has changes to proofs and to the relief of owners.

| | 0.10.0 | before | after |
|---|---|---|---|
| the levels' lag, median and most, s | 15 and 26 | 18 and 43 | 12.5 and **20.3** |
| the slow machine's longest window, s | | 15 | 11 |
| its longest merge | | 46 | 13 |
| its longest job for rows or the spine | | 26 | 1 |

The target was under 20 s. The log's merge had a median lag of 6.7 s and at most 11.3, which is part of it. A window then waits up to 2.5 s to fill, and takes 3 to 4 s on a healthy machine. A slow one is raced only after 7 s.
One merge took 41 s on a healthy machine, which was not traced.

**The simulation.** One node of three gets its requests for the levels' files through only once in so many seconds. These are three seeds of two minutes each. The story was not run on the earlier engine.

| delay | none | 3 s | 12 s | 30 s | 120 s |
|---|---|---|---|---|---|
| worst lag, s | 2.1 | 7.7 | 8.7 | 8.7 | 8.7 |
| mean lag, at most | 0.9 | 1.9 | 1.3 | 1.1 | 1.1 |
| kB read for a batch, at most | 37 | 39 | 38 | 39 | 39 |

**Processes on eight cores,** by [measure](slow-compact-nodes/measure), in single runs.

| | | lag, mean and most, s | |
|---|---|---|---|
| `search 700000 100 3 2GiB 4 0.12` | before | 11.3 and 17 | The slow node sorted 9 windows |
| | after | 10.6 and **18** | It finished 4. Its windows took about 7 s, so races gain little here |
| `search 1500000 45 2 4GiB` | 0.10.0 | 14.6 and 22 | 0.95 µs and 57 bytes read for a node. Only 1.13M nodes a second arrived |
| | with the fixes of memory | 13.2 and 21 | 0.82 µs and 52 bytes, at 1.46M. Windows were as large |

So the fixes of memory did not slow the windows. Those two runs ended before their first merge.

After a backlog of 145 s, windows read 0.74 times the bytes of the partitions' runs. They had read 1.31 times.

## What a node costs

A profile of a compact node in `relay`, whose windows took 1.36 µs a node:

| | percent |
|---|---|
| compressing pages | 23 |
| decompressing blocks | 11 |
| gathering payloads into pages, which misses the cache | 5 |
| growing the buckets | 4 |
| sorting stays | 4 |

Buckets now go on in chunks of 32 KiB, are sorted by cell alone, and are read once in order before the gathering. The two builds ran side by side on four cores each, and then changed places. These are µs of the windows for a node.

| | before | after |
|---|---|---|
| `search` | 0.78, 0.87 | 0.76, 0.83 |
| `relay`, which fell behind | 1.23, 1.46 | 1.20, 1.24 |

That is about 3%, and near the noise. The bytes did not change. No other part is over 4%, so a large gain needs a window that does not compress every node again.

## Options that were not built

| option | why not |
|---|---|
| Race merges too | It doubles the largest jobs, and no lag waits for them |
| Show progress by renewing the claim | A swap for each step, or a new field in the manifest |
| Keep a lost job's upload going, as a probe | It holds the file's memory, and leaves an orphan when it lands |
| Slice only while the tree gets no appends | A backlog that drains after the appends have stopped would still read 1.3 times its runs |
| Files of 32 MiB in every tier | The manifest names each file, and the last tier's stay |
| Faster compression in windows | Not measured. Pages of long chains move into later runs as they are, so their bytes would stay |

## Wrong guesses

- *Steps of 14 s are enough for any merge that makes progress.* One read of a large cell took longer on a link of 400 kB/s, so steps grow with the job's size. And an upload that was sent twice is read back, which is a second round.
- *All claims for rows are one race.* A repair claims rows too, for other tops. Two repairs then revoked each other.

# A record before each acknowledgement

In 0.8.0 a commit took one round trip, and nothing vouched for a log's last 4 s. If both copies of those slots were lost with their writer, the tree was silently shorter.
Whatever shows that loss must be written after the slot, or it would show losses that never were. So it costs a round trip.

| option | for | against |
|---|---|---|
| raise the witness before each acknowledgement | no new object | one key: raises queue behind each other, a slow key stalls every append, and Google and R2 allow one a second |
| an empty slot after the last | no new object | it is lost with the last slots |
| create one empty marker for each end | no limit on a name; one listing reads it | a delete for each, and it lands in any older copy of the store |
| one record under several keys, replaced in turn | writes run side by side; `If-Match` fails in a copy from before that key's last write | readers read three keys |

Only the last was built; the others were judged by reasoning. A write that takes twice as long as its slot is repeated under the next key.
Where a name takes one write a second, the writer uses 16 keys, 69 ms apart.

I first took the ends of logs out of the witness, and two stories failed. An owner that lives through a short rollback cannot write its record, so only its witness tells the older copy which acknowledged appends it lacks. Both stay.

An opening waits for no record, since its manifest vouches for it. A writer that finds a key changed or gone ends its log, and the takeovers that follow find out whether anything is lost.

## Cost

One more write for each slot at most, so up to half more writes of the log. A reader that cannot ask the owner makes four reads where it made one.

In the simulation, with S3's latencies. The main job on real processes has not been timed.

| | 0.8.0 | with the record |
|---|---|---|
| mean acknowledgement of 400 writers | 103 ms | 145 ms |
| the same, each behind another's last batch | 108 ms | 156 ms |
| a light tree: p99, and dollars a month | 260 ms, 300 | 332 ms, 435 |
| a trickle with a commit interval of 70 ms | 219 ms, 1,044 | 293 ms, 1,432 |

On a store where every request takes 1 s, the median went from 2.1 to 5.1 s. I blamed the three keys and a new hedge of reads, and curing both gave 4.7 s: the keys now double when slots wait for one.
The trace then showed that the record had pushed every commit past the 2 s after which it rereads its manifest. That time is now taken for each write alone.

An append that is in flight can still be acknowledged in a copy that lacks only the last two records. Its loss is then reported.

## What it allows next

A slot that lands in a replica behind a gap still makes the tree `corrupt` until `recover`. The record now shows that nothing from the gap on was acknowledged in that copy, so a fence could go into the gap.
But a writer that has passed the gap must be stopped too, so the fence would first have to replace every key of the record. That is not built.

A tester then found a cost that I had missed. MinIO with versioning rewrites all versions of a key in one file, so its drive writes for each append grew from 12 to 173 KiB over 1,100 appends.
The keys need new names now and then. Both [were done later](sections-of-the-record.md).

## The main job, with all of format 9's fixes

`journal/compare-reads target/release/rootline 8467 search` ran 4b942d6d and a98a8bef in turn, on a 32-core AMD EPYC that ran nothing else. Both kept 1.5M nodes/s beside 200 queriers. Times are in ms, one for each run.

| | 4b942d6d | a98a8bef |
|---|---|---|
| warm p99 | 489, 367, 528 | 444, 422, 452 |
| cold p99 | 515, 504, 532 | 657, 662, 654 |
| acknowledgement, median | 166, 153, 158 | 219, 219, 227 |
| acknowledgement, p99 | 636, 308, 306 | 379, 360, 393 |
| the same during the cold burst | 217, 329, 257 | 366, 577, 932 |

The second round trip explains the acknowledgements' median. The slower cold queries, and the acknowledgements beside them, were not traced.

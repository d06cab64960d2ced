# Triage from the clients

The server answers the [questions across a tree](across-the-tree.md). These are the choices that were left to the clients.

## Where did a bug become likely?

Outcomes give a share of crashes for each fork of a path. People want one place. Three rules were worked through on paper, and the last was run.

| rule | verdict |
|---|---|
| the largest jump in the share | the last fork is always the crash alone, 1 of 1, so that jump often wins on a sample of one |
| the first fork with a share over half | a subtree holds all deeper branches. With even branching, a fault at depth f and a crash at c, the share passes a half at f - (c - f), well before the fault |
| **the fork at which crashes lead the other outcomes by most** | chosen. Going one fork down removes the branches that leave there, so the lead rises while they mostly pass and falls once they mostly crash. One line, and no threshold |

In the demo it names the very step of the fault for both bugs, although the share one step earlier is already 53%. It is only as sharp as the branching, so the demo
and the Python example run again six times from each of a reproduction's last states. The rule was in Rust and in Python, since it only reads a reply. It has since [moved to the server, and gained a test](turning-point.md).

## Export

| choice | other option | why |
|---|---|---|
| each part is encoded to Parquet row groups on its own task, and appended when whole | one `ArrowWriter` behind the downloads | encoding is the larger cost, and one writer is one core |
| a failed part is thrown away and read again | going on from the last row | a part's rows come in no fixed order once files are merged |
| text parts wait in a file beside the output | in memory | a million nodes are about 200 MB of JSON |
| a part is retried past the deadline while other parts finish | the deadline alone | a small node has fewer places than the export has parts in flight, so the export itself causes 429s for as long as a part takes |

"Reads back unchanged" turned up one loss in `import`: the server takes an empty key, and the importer read it as none. Parquet and JSON now keep it. CSV cannot.

## Copying paths

Appending the union as it arrives would be the least code, but a retry would copy it twice, and paths would interleave in the new tree's ids. So the union goes through
import's planner: sorted on disk by old id, which also drops what a retry or a second group of 10,000 leaves repeats, then ordered depth first and sent to a stream named
after its digest. Two copies with different leaves do not share their trunks. Finding nodes again by content would need an index that the tree does not have, or [a read of the whole target](copying-twice.md).

## Checking answers under faults

A record cannot say which snapshot a count saw. But whether an event is selected depends only on its ancestors, so every count only grows as nodes are saved, and lies between
that of the nodes which must be saved and that of those which may be. For outcomes the bound is put on what branches off at each depth, because the sums near the root are loose enough to hide a misplaced crash. After the last seal the
two bounds meet. `newest` is only checked to be a member, since it depends on the ingest nodes' clocks, which the run skews.

## What the timings showed

The [figures](performance-0.7.0.md#questions-across-the-tree) put the interfaces within noise of each other, as they should be, except for Python's 10,000 groups, which went
through a generic constructor; they are now built directly, and that was not timed again.

The guess was that the export would be bound by Parquet encoding. Python, which encodes nothing, took the same 12 s: the query nodes, at low priority on a full machine, were the limit.
With one of three query nodes killed and another frozen two seconds in, the file had the same 31,053,600 rows and the same hash over all columns.

DuckDB wins where the recursion is short. "Within 50" is 50 joins on a table in memory, while Rootline reads each crash's own blocks from the store. Its cost grows with the depth
of the recursion, which is why outcomes on a path of 400,000 are the clearest gain.

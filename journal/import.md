# Importing an edge list

## The problem
An edge list names nodes by key and comes in any order; the store wants ids, with each parent before its children. The
import has to refuse a bad file before it writes anything (nodes cannot be taken back), hold 10 million rows in bounded
memory, and make no duplicates when it is run again. The second run may be on another machine, so a state file beside
the input is no answer.

## Finding the earlier run
The order of the nodes is a function of the forest alone, and they all go into one stream. A node's id is then the
stream's first id plus its position, and the first id is the only thing that a second run must find.

Options that were thought through, and not built:

| option | why not |
|---|---|
| a state file | lost with the machine; stale once the tree is dropped |
| a marker node or event with the file's hash | shows in counts, searches and paths of the user's tree |
| a bookkeeping tree | shows in the list of trees, and outlives a drop |
| look up every key | 10 million look-ups, and keys need not be unique |
| streams opened by name | the cleanest, and the only one that settles two imports that start together; needs a second index in the engine |

Chosen: look up the first node's key, and resend. The server compares resent nodes with the saved ones, so it decides
whether a stream holds this file. The plain form of that idea has four holes, found by reasoning before it was written:

1. A live writer whose root has the same key would have its stream taken over. So a candidate must hold the whole first
   batch (up to 16,384 nodes), which an import saves atomically.
2. With batches in flight, a different file's batch n conflicts while its batch n+1 is appended to the other file's stream.
   So the saved length is found first, by bisection, and nothing new is sent until all of it has matched.
3. A file that is a prefix or a suffix of an earlier one would look imported. So a candidate must begin a stream and be
   no longer than the file.
4. A file that extends an earlier one would look interrupted. So a finished import seals its stream.

What remains: two imports of one file that start together both find nothing. The same goes for a second run that
overtakes the killed run's first batch; opening the new stream before the look-up makes it wait for one commit, which
narrows that but does not close it. And running a finished import again costs as much as sending it.

## Imports that start together
Two imports can agree on one stream only through something that both can claim, and the API has nothing of the kind that
leaves no nodes behind. Streams opened by name would be that, at the price of a new stored object. Three cheaper things
were built instead:

- On one machine, imports with the same first batch take turns, by binding one abstract socket name. A lock file was
  rejected: it differs with `TMPDIR`, belongs to one user, and stays behind.
- Each import saves its first batch alone and then looks again. Of two that both write and then read, at least one sees the
  other, and it stops. Letting the lower id go on does not work, because the higher may not have seen it.
- A stream that grows while it is compared is followed, not continued. Reading the code showed a fifth hole: a file that
  begins like one that is being imported could put its batches between the other's. This narrows that to a stalled import.

## The order
Depth first, with the largest subtree straight after its parent. A path then lies in at most log2(n) + 1 ranges of ids. In
plain depth-first order, a spine whose side branches happen to come first is cut at every node.

Peeling leaves gives the subtree sizes, and leaves exactly the cycles behind. It needs no child lists and no recursion:
five arrays of 4 bytes a node. That is the one part of memory that grows with the file.

## Sorting
Keys and events go through three sorts on disk. Measured on 10 million shuffled rows (1.05 GB of CSV, 16-byte keys), sent
to a server that discards them, on 32 cores shared with other work (load 21 to 26), one run after the other:

| sorter | time | CPU | peak memory |
|---|---|---|---|
| `grenad` 0.5, 32 MiB runs, parallel sort | 54 s | 66 s | 242 MB |
| our own: 16 key bytes beside each index entry, runs written on a second thread | 27 s | 33 s | 285 MB |

The library came first. Its profile was a third `memcmp` and `memmove`, and it writes its runs on the calling thread. The
replacement is 200 lines, and keeps all runs in one file, so it has no limit on open files to merge around.

## Reading CSV
The `csv` crate takes a quote that is never closed to run to the end of the file, without an error: every later row would
vanish into one body. Feeding it a line at a time shows when the text ends inside a row, bounds a row's size, and gives
true line numbers.

117 variants of two samples (other delimiters, encodings, line ends, titles, number spellings) showed one silent misread: a
spreadsheet's row of totals became a root. A row with a time and no kind now gets a warning. They also showed that JSON
Lines under a comment was reported as CSV without a header. Times such as `1.700E+03` or `1,700` stay refused, because a
spreadsheet has usually dropped digits or the separator is ambiguous.

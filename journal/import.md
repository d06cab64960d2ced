# Importing an edge list

## The problem
An edge list names nodes by key and comes in any order; the store wants ids, with each parent before its children. The
import has to refuse a bad file before it writes anything (nodes cannot be taken back), hold 10 million rows in bounded
memory, and make no duplicates when it is run again. The second run may be on another machine, so a state file beside
the input is no answer.

## Finding the earlier run
This section describes 0.7.0. [A node's key has since replaced the hash](importing-what-is-new.md).

The order of the nodes is a function of the forest alone, and they all go into one stream. A node's id is then the
stream's first id plus its position, and the first id is the only thing that a second run must find.

| option | outcome |
|---|---|
| a state file | not built: lost with the machine; stale once the tree is dropped |
| a marker node or event with the file's hash | not built: shows in counts, searches and paths of the user's tree |
| a bookkeeping tree | not built: shows in the list of trees, and outlives a drop |
| look up every key | not built: 10 million look-ups, and keys need not be unique |
| look up the first key, and resend so that the server compares | released in 0.1.0 and 0.2.0, then replaced |
| **a stream that is opened by the hash of its nodes** | chosen |

The look-up avoided a new stored object, and that was the wrong economy. It needed five patches, each for a hole found by
reasoning: a live writer with the same root key; another file's batch n+1 landing while its batch n conflicts; files that are
a prefix or an extension of an earlier one; a lock between the imports of one machine; and a second look after the first
batch. Two holes could not be patched. Imports that start together on two machines both saved their first 16,384 nodes, and a
stalled import's stream could be continued by a different file with the same first batch.

No protocol on keys, seals and conflicts closes them. The only step that picks a winner among two writers is an append to an
id that both know, and they learn an id only from a node that one of them has saved already.

With a name, nothing needs deciding in the client: all who hold the same nodes send the same content under the same ids,
which the store already takes as a retry. The engine's part is one conditional write, 20 lines. A lease was never needed, so a
stalled or killed import blocks nobody. The hash is a sum of XXH3-128 over each node's position, parent and payload, taken in
a pass that exists anyway. It is not cryptographic: whoever may append can do worse than forge a name.

The look-up of the first key stays, to warn of shared keys and to recognise a finished import that has no name. It then
resends only ids that are all saved, so it cannot write. An interrupted import without a name is not continued, since
adopting its stream would bring the second hole back.

Tried under faults: eight imports at once of two files of 400,000 nodes with the same first half, through four different nodes,
killed at random and run again, while nodes were killed or paused and the store failed 5% of requests and lost 5% of replies.
Three rounds, with 32 killed imports and 9 node faults, each ended with exactly 800,000 nodes and unmixed paths.

Medians of 3 to 9 alternating runs, on the stand-in's `s3` profile and 32 shared cores at a load of 25 to 50, so differences
of a few percent are noise. Each program ran against its own version's cluster.

| file | 0.2.0 | now | again, 0.2.0 | again, now |
|---|---|---|---|---|
| 5 rows | 0.76 s | 0.71 s | 0.95 s | 0.21 s |
| 8,650 nodes, JSON Lines | 0.83 s | 0.80 s | 1.18 s | 0.21 s |
| 104,242 nodes, CSV in zstd | 1.37 s | 1.34 s | 2.02 s | 0.48 s |
| 2M shuffled rows, CSV | 5.9 s | 6.1 s | 11.9 s | 2.8 s |
| the same, JSON Lines | 7.8 s | 6.9 s | 13.1 s | 3.7 s |
| the same, Parquet | 6.1 s | 6.2 s | 12.1 s | 2.8 s |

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

The crate also makes something of any quotes: `"GET /" 200` loses them, and Spark's `\"` ends the cell. It has no strict
mode. So a row with a quote is walked once more beside its bytes, and must be exactly what quoting its cells would give.
Between tabs even well-formed quotes are in doubt, since many programs never quote there. They are believed if the header has
them, or if the cell needed them and does not look like swallowed rows.

## Guess or refuse
Of 32 model-written files in the manner of pandas, R, Spark, DuckDB, PostgreSQL and git, 0.2.0 read none right or refused it
with its cause. The rule now: read what has one meaning, and refuse the rest with the option that settles it. Warnings about
left-out columns became refusals, because a warning comes after nodes that cannot be taken back.

| question | rejected | chosen |
|---|---|---|
| a parent `1.0` or `NA` | respell while reading: breaks keys that are versions, or North America | as written if a node has that key; the others go through a second, usually empty, sort |
| a key `13.0` in CSV | respell: `1.0` and `1` may be two nodes, and an earlier import would not be recognised | as written |
| a kind or body `NULL` | always text misreads dumps; always null loses real text | in doubt only if the file uses that word for a missing time or parent |
| `1e+05` against `1.78E+09` | refuse all: R writes the first for an exact number | implied zeros are believed, except in a spreadsheet's `E+` and with `printf`'s six digits |
| Python's `NaN` in JSON | a second, lenient parser | parse with numbers of the same length in its place, and cut values from the original line |
| INT96 past 2261 | read it twice, in two units | one scan of that column, and a refusal; Arrow wraps around silently |
| the parents in an exported path | a new column: the JSON must stay the HTTP reply | the order of the rows, with depths that count up from 0 |

The last has a gap. Rows from a search have the same columns, and pass for a path if they hold exactly one node of each depth
from 0 on, in order. It closes once search rows carry `parent`, which the importer already prefers.

142 generated variants of three samples (delimiters, encodings, line ends, titles, number spellings) show no silent misread,
except that keys written as `13.0` keep that spelling. Reading their list found one that the new float rule had let in: a time
of `20.000` may be twenty thousand, and is refused again.

## Memory
Under `ulimit -d` the import aborted, since only the machine's size was checked. An allocator that ends with a message would
catch every case, but needs unsafe code. Instead each stage asks the allocator for what it will need, untouched, and gives it back.

The first try asked for one block. That refused limits of 1.1 to 1.4 GB and passed 400 MB, most likely because mimalloc reserves
1 GB where it can, and serves a large block from outside that. Asking in pieces made the outcome monotonic: in 36 runs with limits
from 20 MB to 3 GB, on small rows, 60 MB nodes and a Parquet file with 600 MB pages, none aborted. It is cautious: a file that needs
400 MB of address space passes from about 900 MB. At `ulimit -v 60000` the program still aborts as it starts.

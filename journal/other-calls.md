# Every other call, timed

`time-calls` times each call through curl, the command line and Python. The command line stands for the Rust client, which it uses. The tree is `search` with 9.3M keyed nodes, on one query node
of 4 GiB with the `s3` profile. The machine's load average was about 40 before and 100 after, so times are rough, and CPU time says more.

## The worst, and what was done
Cells are ms, with the query node's CPU ms, as medians of three.

| call | before | after | change |
|---|---|---|---|
| count all logs | 2,637 (3,130) | 1,102 (2,980) | [the shared pool](fair-queue.md) alone, since a scan holds its memory while it waits for the store |
| | | 263 (160) | and counting from blocks' heads |
| count logs with an absent text | 2,603 (2,020) | 917 and 1,321 (1,860) | the pool |
| search for that text, Python | 3,107 (2,390) | 1,563 (1,990) | the pool |
| export in one request | 16,172 (6,600) | 3,731 (6,920) | 16 parts ahead in place of 3, while memory is spare |
| a page of 10,000 logs | 317 (110) | 191 (30) | spare memory holds the whole page, which was read in two goes |
| 100,000 logs, command line | 2,753 (970) | 2,801 (480) | the same. No gain in time could be seen |
| union of 1,000 paths, command line | 3,927 (3,980) | 2,222 (1,770) | it checked that no id is also a key with 1,000 calls, and now with two |

**Counting from heads.** A head has its block's count for each kind, but a group also names its shallowest, first and newest node. A head bounds those three, so the few blocks at the bounds are
read first, and every block that cannot beat what they gave is counted unread. The answer is exact. It still reads every head, so the limit of 500M events stays.

## Left as they are
| call | ms before | why |
|---|---|---|
| describe, key, a page of crashes, children, counts of crashes, bugs, outcomes | 60 to 240 | two to five rounds to the store, with at most 70 ms of CPU |
| common ancestor, a path's last nodes | 1 or 2 in Python; 80 to 120 at the command line | It checks that a number is not also a key, which takes a fresh look at the store. `--id` and `--ids` skip that |
| a whole path at the command line | 133 as JSON or CSV, 146 as text, 182 as Parquet; curl takes 35 for Arrow and 102 for JSON | see below |
| export through the clients | 5,300 to 7,700 | 0.7 µs a node on the node, and as much or more in the client |

The command line decodes, checks and formats what curl throws away. That takes 180 to 440 ms of CPU, already on eight threads, and its profile is flat: ZSTD has 12% of JSON and 26% of Parquet, and fresh pages 10 and 20%.
Two passes over all events were on one thread, and Parquet may now use every core. The machine was too busy to show a gain from that. Passing the node's JSON through would send four times the bytes and skip the check.

Paging was the slowest thing left: a page takes about five rounds, and pages cannot overlap, so a search gave about 35,000 nodes a second.

## Unions, pages and a second import
The machine's load average was 100 to 230, so only CPU times and large ratios mean much. The tree is `search` with 3M keyed nodes, on a new seed. `time-paths` times paths and unions through each interface.

| call | build | before | after | change |
|---|---|---|---|---|
| union of 200 paths, all events: the node's CPU | debug | 464 ms | 198 ms | A long span is sent with the columns that paths have stored or cached, and only its parents are encoded |
| the same for faults | debug | 202 ms | 132 ms | |
| 300,000 logs at the command line | release | 6.5 and 6.7 s | 2.5 and 2.6 s | Pages of 100,000 nodes in place of 10,000, in Arrow. Both ran against the new node. On idle cores it takes 1.4 s, which is 210,000 nodes a second |
| an unchanged file of 2M rows, imported again: the client's CPU; the node's | debug | 12.3 s; 6.7 s | 9.6 s; 1.5 s | A tree of about the file's size is read whole, and no key is looked up. The tables have a cheaper hash |

**A union was the worst gap of all:** it had 3% more nodes than one path, and took up to ten times as long. It still resolves each path by itself. Python also spent 120 ms hashing every id to check it, and now checks runs of ids.

My first version gave wrong answers, which 13 stories caught. A union trims its spans' lists of kinds to save memory, so a span seemed to have only the wanted kinds, and its events went out as stored. The trimmed list now keeps one other kind.

A second import remains slower than a first, since it reads the tree's nodes and compares them. A page still waits for its rounds, and the next cannot begin meanwhile.

| 1.2M logs in that tree, CPU s | the query node | DuckDB 2.0.1 on four threads, over the exported Parquet file |
|---|---|---|
| count them | 0.06 | 0.57, 0.65 |
| count those with an absent text | 0.55 | 0.70, 0.67 |

On idle cores and 9M nodes, those two calls took 0.2 and 0.7 s at the command line, and an export 2.3 s. DuckDB was not timed there, nor on a table of its own.

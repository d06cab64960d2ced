# The last check of 0.10.0

A model that wrote none of the product listed what the brief and the manual promise. It then recorded what clients sent and got back under faults, and checked that against each promise. No person took part.

**It found no lost data and no wrong answer.** The program was a development build of 06c5ee3f, with SQL. It did find [four lesser failures](#what-failed): a wrong error from SQL, which is fixed; two misses of the 5 s in which appends should resume; and a test cluster's node that refused to start.

That verdict has limits:

- The machine's 32 cores had a load of 15 to 115, and mostly over 60, which stretches the deadlines of `rootline chaos`.
- No tree had a million nodes. Runs of minutes miss narrow races.
- Only run 15 had later code, with the fix of SQL. No run aimed at the [known issues](../docs/reference/known-issues.md).

## What is promised

[The first list](checking-the-shared-log.md#what-is-promised) and [its additions](the-last-check.md#what-is-promised) still hold for appends, paths, questions, triage, retention and recovery. `rootline chaos` checks those as 45 named promises, which include the brief's five.
The promises below are new. *Here* means the recorder in [promises/](promises/record.py).

| | promise | `rootline chaos` | here |
|---|---|---|---|
| L1 | SQL reads one snapshot, with all that was acknowledged before it began | counts by kind | each row, whole batches, and no node without its parent |
| L2 | Windows along paths give what a walk gives | `max` and `lag` | `count`, `sum`, `last_value`, `lag`, frames, partitions and subtrees |
| L3 | A spread scan counts no part twice and leaves none out, whatever becomes of its helpers | It does not look whether a scan was spread. That needs a tree of 48 MB | four query nodes. The leader's metrics show which queries had helpers |
| L4 | `path_to`, `under`, joins and fields of JSON are exact | `under` | all |
| L5 | A sound query gets its answer, a retryable error or `too_large` | yes | yes, and `too_large` fails too |
| G1 | A line that was confirmed as `spooled` survives the agent's kill, and is saved | no | yes |
| G2 | `saved` means that any query then sees the connection's earlier lines | no | by key, by path and in SQL |
| G3 | Lines that are sent again are saved once. A key with other content is refused, and the next wait says so | no | yes |
| G4 | A parent is found by its key, also if it comes later or through another agent. An outage refuses nothing | no | three agents. Parents may still be in another's spool |
| G5 | After exit status 75, the next agent saves the rest | no | yes |
| G6 | A damaged or full spool, a power loss, a restore and a dropped tree are reported | no | **no**; the agent's own tests have those |
| C1 | The cache on disk changes no answer, also when processes and both clients share it | not aimed at | two Python readers and two commands at once, with a new client for each call |
| C2 | After a drop, a new tree of that name or a restore, no held path stands in for another | no | each life has the same keys with other events, and old ids are asked for too |
| C3 | A damaged file is not used, and the folder may be deleted at any time | no | bits are flipped, pages zeroed, and files cut, swapped and deleted while in use |
| C4 | A full disk, a foreign folder and a pruning change no answer either | no | **no** |

**Not checked by either:** the limits on sizes, TLS, tokens for some trees, outlines, trends, turning points, `thinned` in the recorder's queries, and the C header.
Servers keep nothing on disk, so each restart has an empty one. An agent that loses its disk is promised nothing for lines that were only spooled, and that was not tried.

## The recorder

    ROOTLINE=PROGRAM PYTHONPATH=tests/repro python/.venv/bin/python journal/promises/record.py FOLDER SEED 200
    python3 journal/promises/check.py FOLDER --plant

It starts three ingest, four query and two compact nodes, each behind two links that can be cut. Five series of faults run side by side:

- For each of the three roles, one, two or all nodes are killed, stopped, paused, or cut from their callers, the store or both.
- Agents are killed, stopped and paused.
- The store is down, stalls, garbles reads, or loses replies and lands writes late.

The checker imports nothing of the product. It works each answer out from the parents that the clients sent. Only the ids of the agents' nodes come from the final export.

`--plant` doctors the record in twelve ways, and **each was noticed**, in the record of run 14. They are: an agent's node lost, doubled or moved; a key that is not found; a cached path that differs; an answer from a dropped tree;
a saved leaf that is unknown; and in SQL a wrong window, subtree or sum, a doubled row and an old snapshot. No error was planted in the product itself.

| seed | faults of nodes and the store | of agents | of the cache | nodes | paths | continued from disk | SQL answers | with helpers | result |
|---|---|---|---|---|---|---|---|---|---|
| 11 | 62 | 27 | 284 | 197,308 | 1,437 | 676 | 111 | 62 or more | held |
| 12 | 56 | 27 | 269 | 167,964 | 854 | 319 | 39 | 17 or more | held |
| 13 | 59 | 30 | 294 | 196,890 | 1,051 | 404 | 41 | 22 or more | held |
| 14 | 63 | 27 | 279 | 186,218 | 1,169 | 433 | 79 | 41 or more | held |
| 15, with the fix of SQL | 65 | 30 | 288 | 213,135 | 1,552 | 703 | 131 | 65 or more | held |

The agents saved 318,330 of those nodes, and 315 groups of lines were sent again. One agent ended with 1, for a refusal that its killed predecessor had not reported, as the manual says.
About half of the SQL calls got a retryable error, a broken connection or no reply within 20 s. Those are not judged.

## The runs of `rootline chaos`

[chaos.sh](promises/chaos.sh) has each seed's options. Each of the 45 promises held in at least one run, so none stayed untried.

| seed | faults or load | faults | calls | result |
|---|---|---|---|---|
| 701 | the default, with three stores, backups, tokens, imports, pruning and Python | 56 | 30,408 | **failed** `no-crashes` |
| 702 | `rollbacks` | 4 | 22,032 | held |
| 703 | `rollbacks`, with `--auto-recover` | 4 | 19,219 | held |
| 704 | `links` | 39 | 20,666 | held |
| 705 | `kills` | 63 | 40,140 | held |
| 706 | `losses` | 10 | 53,075 | held |
| 707 | `bad-reads` | 26 | 27,766 | held |
| 708 | `long` | 6 | 24,944 | held |
| 709 | `timed-stops` | 11 | 52,723 | **failed** `takeovers` |
| 710 | `timed-cuts` | 11 | 57,893 | **failed** `takeovers` |
| 711 | `timed-thirds` | 11 | 52,070 | held |
| 712 | the default, with deep trunks, large events and 256 MiB | 30 | 25,356 | held |
| 713 | `--overload` | 0 | 10,099 | held |
| 714 | `basic,groups`, with six ingest nodes | 76 | 23,752 | held |

In 701 a batch waited 36 s, among overlapping faults for which no time is promised. That was not traced.

## What failed

**SQL called a lack of memory a mistake. Fixed.** In the recorder's trial on an older build, one sound join of 93 queries got `bad_request`. [Asked 100 times](promises/sql-at-its-limit.py) on 06c5ee3f, it got that once.
The query's process knew of two ways to run out of memory: DataFusion's count, and Rust's abort. Arrow has two more, an error and a panic. So the query was not started again with all the memory.
Ten queries that make Arrow ask for 300 MB got 400 each time, and now get `too_large`. One is a test. No test forces the other way, by an error and not a panic.

**An owner whose writes are answered 3 s late keeps its partitions for too long (710). Open.** A commit is two writes, so it takes 6 s, but it succeeds. The owner was relieved as lagging after 8 s.

| code | appends resumed after | the owner was |
|---|---|---|
| 06c5ee3f, development | 10.8 s, and 12.0 s in a run of 70 s | relieved |
| 19b8bf31, release | 5.2 s | suspended after about 3 s |
| the same | 11.8 s | neither |
| an earlier development build of 0.10.0 | 8.9 s | neither |

After the first two rows alone, I blamed c4fe341d, which suspends no owner that still commits. **That guess was wrong,** as the last two show. Each of these five runs failed `takeovers`, and nothing else.
The run of 5.2 s shared its CPU with a build. It also had a wait of 22 s at the end of its load, which was not traced.

**Four of seven nodes were killed at once, and appends waited 5.17 s (709). Open.** The roster named a new coordinator and suspended the dead after 3.9 s, and the first takeovers ended 0.6 s later. Why the first step took so long was not traced. The load was 90.

**A node on three stand-ins refused to start (701). Left as it is.** It asks each store whether it is a stand-in, and a fault answered with a gateway's 404 just then. A real store gives that answer too, so refusing is right.
A cluster on one store never asks. `rootline chaos` does not excuse this, so `--stores` with the faults of `links` can fail by chance. No suite runs those together.

## Once more on the last code

The same recorder and four of the runs of `rootline chaos` were repeated on 9d05f9b7, which has every change to the engine. It was a development build with SQL, beside the whole test suite, at a load of 57 to 110.

| run | result |
|---|---|
| the recorder, seed 21: 221,556 nodes, 1,719 paths and 140 SQL answers | held |
| 702, 705 and 714 | held |
| 706, `losses` | **failed** `errors` 13 times. Every other promise that it tried held |

In 706 the last fault had removed a slot, and 53 replies said that it was missing, with `corrupt`. The checker found 13 errors that it does not excuse. The five that it printed are those replies, to `causes`.
Whether the checker or the engine is wrong was not traced. The run was not repeated.

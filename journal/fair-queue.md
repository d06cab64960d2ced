# One pool and one fair queue for all queries

## The problem
Each overload bug had been given a budget of its own. Queries had 6 lanes, 15 budgets, two turns for large answers, turns on a slow link, a queue for replies and one for compiling
patterns, in five kinds of waiting list. Only the lanes knew about callers. The budgets were fixed slices, so any one load left most of the memory idle: a lone scan of logs
could decode 61 MB at once out of 980, and so used little more than one core.

## Options
Only the last was built.

| option | why not, or why |
|---|---|
| One semaphore, taken once for the whole query | A query's cost is unknown when it arrives, and its worst case is a 64 MiB node |
| One semaphore, taken step by step | Queries that hold what they have read, and wait to encode it, deadlock |
| One waiting list, with a higher watermark for each later stage | No deadlock. But a slow export or a regular expression holds its bytes for minutes, and busy readers keep the pool above the watermark for new queries |
| **One pool, with a waiting list for each class and stage. Each may hold a share of what the others leave** | It is the rule by which a switch shares its buffer among ports. A lone load gets a third or half of the pool, and several leave some free. An empty list grants any request, and stages are taken in order, so nothing deadlocks |

So there is one type, one pool and one rule, but not one waiting list. The turns at the sockets and for compiling patterns use the same type. The hope that this would
delete much code was wrong: these files had 1,242 lines without their tests, and have 1,355, of which 90 are the cure for large unions. What went is the number of mechanisms and of tuned percentages. `ingest/room` still has its own code.

The pool is 26% of a query node's engine, where the budgets summed to 35%. Since one load can now fill it, the old sum would have raised the peak.

## What failed
- **The first queue cost the main job a third of its rate:** 416 and 394 queries a second against 605 and 637, with a p99 of 0.81 and 1.10 s against 0.62 and 0.61. No test saw it. To find the
  caller that holds the least, it looked at every waiter under its lock, three times for each 256 KiB sent. Waiters are now sorted by origin, and the search ends at an origin's first caller that holds nothing.
- A question's private cache of ancestors was first counted as spare memory. On a node of 1 MiB it then got none, and a search took 13,179 requests in place of under 1,600.

- **Two simulations hung** with identical paths side by side, at 1 and 8 MiB of memory. By reading, a query that joined another's encoding kept its own permit in a future that nothing polled, while its earlier part waited
  for that permit. The joiner now drops it at once. A story of 100 such queries passed without that too. But at 612e9158, seed 1000200020602 hangs without the one line and passes with it. The other seed was not replayed.

## The main job
These are three alternating runs of `search` with 12M nodes, at the brief's load on 32 cores. The later build also has routing, the clients' probes and the log's changes of that day, and its runs lost more CPU to the host.

| | p99, ms | queries a second | the host took, s |
|---|---|---|---|
| before | 434, 462, 445 | 736, 722, 768 | 7, 26, 1 |
| after | 508, 461, 491 | 686, 704, 670 | 22, 14, 23 |

The p99 was not to rise, and its median is 10% higher. These runs cannot say which change did that, or whether the host did. One suspect is that many callers now get 18 turns at the sockets, where they had 16.

## The door
Appends now wait in the same type of queue. The door keeps what is its own: the tickets' trip through the threads, early refusals and the spread of retries. Two things stood in the way, and both were faults of the queue for queries too.

| fault | cure |
|---|---|
| Each grant looked at every origin, and 4,000 workers have 4,000 addresses | Origins and names stand in lines, and the search ends at the first that holds nothing. Among 5,000 waiters it now looks at three |
| Only a few large batches fit at once, so most greedy callers hold nothing either. A light one then waited behind all their older requests | In a queue for bytes, a caller that is served goes to the back. Replies at the sockets still go by age |

This saved no code: the door lost a few lines, and the lines of waiters took over 100. An append that finds room now allocates no channel and sets no timer. That was not timed.

A test that the pool had dropped came back, and failed: beside two stalled streams, only one of the largest answers fitted, where two had. The share for scans' answers rose from a third to a half.

## Large unions
A union holds its pieces until its client has read them, so two of the largest kept out a third. More memory would only have moved that to the fourth. Now a union that is asked for its memory
keeps 16 bytes of each piece, its last node and depths, and resolves it again when it is sent. Nothing changes while nobody waits. On a node of 64 MiB the largest answer is more than the queue's share, so there
a second one still waits.

## Memory under overload
128 clients flooded a node of 256 MiB with one sort of call at a time, for 4 s. No sort took it past 190 MiB, but the mix took it to 275, with the old budgets and with the pool alike. Caches and pool
explain 167. The program's own pages are 40, and the node had about 600 connections; the rest was not traced. The quarter of `--memory` that was meant to cover all that is too little on a small node. So 128 MiB of overhead now come out of the
caches' part, up to 60% of it.

In `rootline chaos --overload`, a debug build's peak fell from 316 to 285 MiB in single runs. So the node still passes its budget. At a load average of 100, 11 of 5,974 refusals took over 2 s, and the slowest 2.13.

Release builds were run later, with `--overlap 0 --memory 256MiB --ingest 2`. No change between these runs aimed at memory or at the time of a refusal.

| load average on 32 cores | seconds | the query nodes' peaks, MiB | slowest refusal, s |
|---|---|---|---|
| nothing else runs | 10 | 202, 209 | 1.64 |
| 100 | 25 | 239, 252 | 3.42 |
| 100 | 25 | 242, 261 | 2.21 |

The program's own pages are 51 MiB of that. I suspected that the caches weigh their values wrongly, since an idle node kept 130 MiB of heap for 51 of caches. But `heaptrack` found only 76 MB alive at the peak of a similar load,
in 160 MB of heap. That was on the C library's allocator, so it only suggests that the rest is fragmentation. Late refusals were seen only on the starved machine, where a query node has the lowest priority.

# The spine's rows held the merges up

## The problem

Fifteen 4-core compact machines fell behind a load of `search` at 7.5M nodes/s into one tree of 60 partitions. The levels' lag was 17, 31, 52 and 66 s by quarter, while 40% of those cores were idle.
The merges made 1,700 requests for a million nodes, and the compact nodes listed the store 1,000 times a second.

## The cause

The logs have the time of each job. The first merge's jobs took 20 to 36 s, and the next ones 45 to 89 s. After the load, the same jobs took 3 to 6 s. Windows stop while three merges are unfinished, and none ended for 30 s.

The rest is from reading the code, and fits those counts. It was not reproduced on one machine.

1. A merge made a row for every cell with 192 kept nodes. A crowd is split into thousands of promoted cells, and nearly all are dead ends. Each row takes a dozen reads of heads.
2. So the job outlasted the 12 s for which replaced files stay. It looked rows up in the spine of the manifest that it had been claimed in, and those files had been merged and collected.
3. Each lookup then found its files absent, which takes a listing to confirm. An absent row is one to be made, so each walk went on to the root, and the job took longer still.

## The changes

| change | what it bounds |
|---|---|
| A job looks rows up in the newest version of its spine | No lookup meets collected files, and a walk ends at the first row that any job has published |
| A merge makes rows for its high tops, and for the 32 deepest promoted ones | The reads of a job. A promoted cell that lasts gets its row with the next high top below it, and until then costs a query one head |
| A member runs a merge for each core, and not for every second one | A job of 4 s computes for under 2. Memory still leaves half to the windows |

They were not measured apart, nor on separate machines.

## Why so much was kept

That load stored 112 bytes a node, against 91 with spans. Its first merges wrote 22 bytes for each 39 that they read, where the model of `search` keeps a tenth.
A window then takes 0.9 s of appends from a fifth of the partitions, so a lineage's next nodes come five or more windows later. A merge of sixteen rightly takes the last half for branches that may still grow.
The second merge spans minutes, and should drop them. Then this is a fixed backlog and no cost for each node, but no run has shown that yet.

## Keys' rows

Each key's index row was compressed when it went into a slot, a run and the archive, and again in each tier of that table: six times in a large tree, for bytes that are hashes.
Those pages are now packed bit by bit, in `format/packed_rows.rs`. With that, archiving took 0.11 µs and 10 to 12 bytes a node on one machine. The load above took 0.18 µs and 16 to 17 bytes without it, but on other machines and a larger tree, so that is no comparison of like with like.

# Ids

## The problem

4,000 writers add 1.5M nodes a second, and a retry must be harmless. Checking a user's key against 30 billion others
would be 1.5M lookups a second on a store that answers in 20 ms. A writer also has to name a parent before that parent
is acknowledged, or a rollout of 30 nodes would take 30 commits.

## Options

None of the rejected ones was built; the numbers are arithmetic.

| option | uniqueness costs | a retry | verdict |
|---|---|---|---|
| the user's key is the id | a lookup for each node | needs that lookup | no |
| a hash of the content and the parent | nothing | harmless | 16 incompressible bytes a node, and a rollout's nodes land in 30 different blocks |
| the server numbers the nodes | nothing | needs a table of request ids | the writer cannot pipeline |
| **the writer numbers them within a range that the server gave it** | one counter for each stream | compared with the saved nodes | chosen |

At first an id was `partition (10 bits) | stream (22) | sequence (32)`. Sorting by id puts a writer's rollout in one block, and
the id alone says which log holds it, so a lookup needs no locator.

## What followed from it

- **Where the counters live.** The first thought was a table of streams in the manifest. With a million streams that is
  a megabyte or more in an object that is rewritten every second. But a stream's progress is simply its last block, which
  the files' indexes already give. A seal is an index entry with no nodes. So the manifest holds one number, how many
  streams were opened, and an owner reads a stream's progress when it first needs it.
- **Never reused under one name.** That has to survive a drop. A generation number in the id would take bits from the
  streams and still wrap. Instead a drop closes every log, reads the final stream counters, and leaves their maximum in
  the descriptor; the next tree starts there. A writer left over from the old tree then gets 400, since its stream was
  never opened in the new one. The price: one name has 4.2M streams for each partition over all its lives.
- **512 partitions, not 1,024**, so that ids stay below 2^63 for clients with signed integers only.
- **Levels are salted** with the tree's random incarnation. Writers choose their ids, so without a salt a pattern of
  ids could make a path with no high levels.

## Second round: the same ids in every tree, and too few streams

Three faults had one cause, that the next id followed from a counter in the store.

- Every tree began at 0. Of 32 ids from one tree, all were taken as parents by the next day's tree, and `rootline path T 4` could not tell id 4 from key 4.
- A restored tree has the old counter, so it gave the lost ids out again.
- 22 bits of streams for each partition last 6 days if 4,000 workers restart each minute.

There is little room. A stream must keep 4 billion ids, and ids should stay below 2^63, which leaves 2^31 streams, of which a billion must be usable. So the
stream number alone can give no protection at all to a full tree. The spare room is in the sequence: 2^32 less 4 billion is 295 million, or 28 bits for a
random start. Together that is 59 bits, of the 63 that any scheme could have.

The restore is the hard part, because nothing in the store can know what was given out after the backup. None of the rejected options was built.

| option | why not |
|---|---|
| Random offsets for each tree, in the descriptor | Cures foreign ids. A restore brings the same offsets back |
| A command that the operator runs after a restore | A failover to a lagging replica runs no command, and neither does a tired operator |
| The counter never falls behind a clock, as in Snowflake ids | 2^31 numbers in ten years are 7 a second. 4,000 writers open theirs in one second |
| Each takeover skips ahead by a random amount | The lost history skipped too, and the lower of the two counters then runs into the other's range. Skipped streams also look opened |
| Only the sequence is drawn again at each takeover | Streams are long. One day of a writer is 32 million ids, so 1 lost id in 9 would come back |
| A new bank for each cold start, listed in the descriptor | 64 restarts use up the banks. Finer banks move the limit, and make the descriptor grow |
| **Each owner starts at a random stream and sequence, and an index row records each stream** | chosen |

With rows, nothing is counted. One range lookup gives the next taken number after a random one, and the owner may use all before it. A bank is full when 24
random numbers in a row are taken; at two thirds full that happens in 1 of 17,000 draws, so 512 banks hold well over the billion (1.4 billion at two thirds). That was
only run scaled down: with 16 numbers to a bank and 8 takeovers, 160 streams took 10 to 14 banks, and with one number to a bank all 512 streams could be opened.
Old trees need no migration: partition P has bank P, the old count is frozen, and new streams go to random places above it.

- **The row's term is the highest of all.** The first choice was a low one, which put it on the first page of every file, so that a lookup read a page of each
  unmerged slot. At the top, a file without openings is ruled out by its bounds. The row is read only for a stream with no nodes, a seal, or a refusal.
- **Random ids would have made links longer.** A link to another stream held bank, stream and sequence as three numbers: about 6 bytes, and 10 or 11 with random
  starts. In *scatter* nearly all of a block's head is such links. So links now hold differences, and owners draw their place from a hash of the members' start
  nonces. Owners that see the same members start at the same place without talking, and the hash is still new after a restore, since it includes the node's own nonce.
  Only the first draw is shared: with all 24 shared, a stable cluster would have thrown a bank away every 24 takeovers.
- **What was given up.** "Never reused under one name" was certain. It still is for a name's last 512 banks, and is a matter of chance beyond. Keeping it certain
  needs a counter across a name's trees, and then two trees of a billion streams would use the name up.
- **A partition may have several banks**, so the order of partitions is no longer the order of ids. Search walks the banks.

## Growing by load

The first idea was that an overloaded owner doubles the partitions. But streams stay where they are, so that owner stays overloaded, and would double them up to 512
within minutes. So a busy owner only looks: it reads every manifest's total twice, 15 s apart, and asks for twice the partitions that the whole tree's load needs.
That answer is the same for every owner and the same the next time. Idle ingest nodes are a reason to grow only if each partition would then have an eighth of a
full load, because every log costs requests. The threshold is half of the 1M nodes/s that a partition was measured to take. It was tried only in the simulation.

# Liveness between nodes

## The problem

In 0.2.0 each node rewrote a heartbeat object and listed all of them, twice a second. That had three faults.

- It proved that a node reached the store, which is not what its partitions need. A node that nobody could call kept them, and on
  separate machines a tree's appends stopped for the whole of a 30 s cut.
- It cost $52 a month for each node, so $300 for the default six and $5,200 for a hundred, and it broke the limit of one write a
  second to a name that some stores have.
- Nodes agreed on placement only by computing the same hash, so nothing measured could enter into it.

## Options

Only the last was built. The others were worked out on paper, at $5 a million writes or listings and $0.40 a million reads.

| option | idle cost a month | why not |
|---|---|---|
| slower heartbeats in the store, with complaints in their names | $5 a node at one in 10 s | a complaint is seen only at the next listing: either the cost or the 3 s is missed |
| everyone probes everyone, and each decides for itself | nothing | 50,000 calls a second at 100 nodes. Under a partial cut the views differ for good, and two owners fence each other |
| gossip, as in SWIM | nothing | views converge but are never the same by construction. Both sides of a split go on, and placement by load needs a leader anyway |
| Raft among the nodes | nothing | needs a majority of nodes that have no disks and come and go. The store is already the arbiter |
| a coordinator, and one swapped roster | $9 at any size | |

The roster makes agreement trivial: a version names one placement. The coordinator is not trusted with anything. A wrong roster
costs takeovers, and fences keep the answers right.

## What decided the details

- **The call back.** A heartbeat shows that the member can call out. The probe shows that its address leads to that same life.
  One mechanism thus covers a firewall, a wrong `--advertise`, a reused port and two nodes at one address.
- **Elections need both peers and the store.** Peers alone cannot tell "all the others died" from "I am cut off". The store alone
  takes 3.2 s, since the roster may be written only once a second and is renewed at 1.5 s. So a majority acts at once, and a
  minority waits for the roster to stand still.
- **A renewal is put off while anyone is late.** Otherwise it would use up the one write of that second just before a suspension.
- **A cut between two members is relayed, not judged.** Neither is at fault, and whichever was suspended would look well to the
  coordinator and come back.
- **The way to the store is tested only after a request has stalled.** Testing it all the time is the old bill again.
- **The loser of a shared address exits.** Keeping it out is not enough behind a load balancer, where it gets half of the winner's calls.

## Wrong guesses, each found by a story

- *A third of the heartbeats on time is enough.* A coordinator that ran for 20 ms in each second answered half of them promptly,
  in a burst, and kept its partitions while appends took 2 s. The limit is now 60% of 4 s.
- *The coordinator can trust its own ears.* One on a slow link saw the others turn slow one after another, and suspended the first
  while the rest still looked well. Now only a member that has *just* answered promptly counts as a witness.
- *A new coordinator may presume everyone well.* For 4 s it did so for the node that had just been suspended, which passed its
  2 s of probation meanwhile. Probation now starts once there is a whole window of evidence.
- *Count the serving members to know who is the minority.* The winner of a two-node election had itself been suspended, counted
  nobody, and waited 4 s more: 7.2 s in all.
- *Start watching at the first revision.* That is a second after the election, and then a renewal came first. With the coordinator
  and one owner killed together among 100 nodes, appends waited 5.6 s.
- *Eight rosters are soon enough to stop the second node at an address.* Behind a load balancer the two displaced each other
  meanwhile, and one became the coordinator and suspended a sound third node. Now a node without a seat calls its own address.
- `tokio::sync::watch` for the roster broke the replay of seeds, as docs/testing.md had warned.

## Results

The simulation, with 3 ingest nodes, 6 partitions and a store of up to 60 ms: the longest wait of any append, over four seeds with the
coordinator as the victim and four with another node. `cargo test -p rootline-sim --test stories liveness -- --nocapture` prints them.

| fault | longest wait | moves of a partition |
|---|---|---|
| killed; frozen | 2.5 s; 2.1 s | 1 |
| drained | 0.6 s | 1 |
| nobody can call it; cut off one way | 2.5 s; 2.3 s | 1 |
| cut off from the store | 3.0 s | 1 |
| 400 ms more each way; runs 2% of the time | 1.0 s; 3.4 s | 1 |
| a cut between two members | 1.4 s | 0 |
| the two nodes of a cluster lose each other | 3.7 s | 1 |
| the coordinator and an owner killed, of 100 nodes (one seed) | 3.4 s | |

The hundred idle nodes' requests came to between $8.40 and $9 a month.

With real processes, `rootline chaos --seed 11 --seconds 280 --overlap 1` on a machine at a load average over 100 held all 22 checks
through 41 faults. Appends resumed 2.0 and 2.8 s after a freeze, 2.2 and 2.6 s after a kill, 2.2 s after a one-way cut and 2.3 s after
a node began to crawl. Two kills of one node 2 s apart made a batch wait 4.6 s. None of this was repeated on separate machines.

## Spreading by load

Each ingest node reports its CPU use and its work by partition. Their ratio is its cost, which predicts a move at both ends. Queue
lengths or latencies were not used: they say who is behind, but not what another machine could take.

A model of 16 machines, in which the busiest sets the pace and each measure is off by up to 5%, gives the share of all capacity in use:

| machines | partitions | by count | by load |
|---|---|---|---|
| half of them half as fast | 32 | 67% | 89% |
| | 64 | 67% | 89% |
| | 256 | 67% | 93% |

With 32, 89% is the best there is: three partitions on each fast machine and one on each slow one. Costs taken from one window
let noise pass for a gain of 10%, and made two useless moves in 25 minutes at 64 partitions. Smoothing them ended that. One late move
is left at 256. This has not been measured on separate machines. It also cannot see a machine that is slow because other programs take
its cores, since the node's own CPU time does not rise.

## Many small trees

Each partition had its own nudger, which gave up after 1 s and then read the descriptor, and the receiver read the descriptor for each
attempt. Once the store's queue was longer than a second, every attempt failed and added to the queue. Now one outbox sends up to 256
nudges in a message, one message at a time to each compact node, and the receiver passes on what is not its own. Chores start only
while no read is queueing for the store.

A cap on the chores that run was the first idea. But a busy partition's chore never ends, and a small one's is mostly the 12 s of
waiting for collection: 256 at a time would take 45 minutes for 10,000 trees.

| trees, each with 4 streams of 20 nodes | written in | store quiet after | requests in all |
|---|---|---|---|
| 3,000 | 35 s | 82 s more | 1.4 million |
| 10,000 | 111 s | 339 s more | 5.9 million |

These are single runs of a development build, on 32 cores at a load average of 50 to 140. Afterwards the store got 1 or 2 requests a
second. A small tree still costs about 500 requests. Much of that is probably its keepers polling until collection is due, which
was not measured apart.

## Left open

- Every change of the serving members still makes each compact node sweep all trees, at 20 a second.
- Two nodes alone cannot outvote each other, so the death of the coordinator of two takes the 3.2 s and more.
- A crashed node's roster entry holds back nothing, but a whole cluster that restarts at new addresses also waits those 3.2 s.

## Later: only for being worse than its peers

One busy store among 32 had up to 25 of 56 healthy nodes suspended: the test of the store used one random key. A node in a restart loop got partitions in each life.
And a freeze cost writers 3 s.

Every measure is now a comparison, in `health.rs`. A threshold alone cannot be right, since it is the others that would get the work.

| change | before | after |
|---|---|---|
| up to 15 keys in a test of the store, and peers must pass the same test at the same time | healthy nodes suspended when one key in eight takes 2 s | none of 6 in a minute; none in the simulation with one key in three |
| strikes stay with an address | streams starved for as long as the loop ran | one pause of 2.6 s, then none |
| silence of 0.7 s for a steady node, announced before the roster is written | p99 after a kill: 1.75 and 2.2 s | 1.2 s |
| the same, and a client whose patience follows the node's replies | p99 after a freeze: 3.0 and 3.0 s | 1.5 and 1.8 s |

The p99s are of the 11 s around the fault, on three separate 2-core ingest machines at a third of their capacity. After a freeze the partitions could move within a second,
but a takeover begins only with the first append, which waits for the client to give the node up. The Python client takes 3 s for that.

Fifty nodes on one 4-core machine, offered three to six times what it takes, for 50 s: under 0.3.0 the fewest that served were 33, 36, 42 and 44, and one run ended in a
final 422. Now they were 46, 48 and 49, and no partition moved. The rates were alike, at 65,000 to 130,000 nodes/s.

Writing the roster more than once a second was the other way to be quick. Some stores refuse that, and its one key may be the slow one.

### Wrong guesses

- *Eight keys are enough.* With one key in three slow, all eight were, once in some thousand tests.
- *Fifteen small writes cost nothing.* With 50 nodes on 4 cores the store was slow for all, so every test ran to the end, and probes outnumbered commits 30 to 1.
  The keys are now as far apart as the last good one took.
- *Of two peers, compare with the worse.* Right for slowness, wrong for silence. When a node died, its writers reconnected, one survivor paused for 0.8 s, and
  that bought the dead node 3.2 s.
- *A member that its peers excuse is well.* One that had never answered was given work again, because another had just thawed.
- *The loser of an election will find out.* It went on leading until its next write, and its successor suspended it for silence. The winner now tells everyone.
- Strikes must be compared too, or a cluster that restarts twice serves with a third of its nodes out.

## Spreading by load, on separate machines

Three ingest machines, 9 partitions, 800 writers that offer more than they can take, and 35 to 40 s measured after 35 s. Two runs each, in millions of nodes a second.

| machines | by count | by load |
|---|---|---|
| 2, 2 and 1 cores | 0.53, 0.58 | 0.95, 0.85 |
| 2 cores each, one node pinned to one of them | 1.59, 1.55 | 1.38, 1.29 |

The second row was meant as the slow machine, and is not one: the tunnel takes most of a core, and the pinned node left it the other. But that node used a larger share of
*its* cores, so it was relieved, of work that it did as well as the others. The mechanism stays, for 60% gained where a machine is slow against 15% lost where the measure
misleads. It sees only the process's CPU time; the machine's would be the better measure.

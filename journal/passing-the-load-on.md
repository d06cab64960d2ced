# Owners that pass their load on

**The question.** In [the run on separate machines](fleet-table.md#on-separate-machines), the cut machines were suspended within 1.2 s. Why did appends wait 19 s, and why did some writers then fall 70 s behind? And what do a calm fleet's CPU and reads go to?

All causes were read from that run's logs and samples, and from the code. Times count from the cut. A server logs only a few slow requests a second, so those are a sample.

## The first 19 seconds

| seconds | what happened |
|---|---|
| 0 to 1.2 | Fifteen members were suspended, and the coordinator was replaced |
| 2 | Clients gave their silent owners up. A takeover begins with its first append, so none began sooner |
| 2 to 8 | All 1,700 writers of a lost owner went to the *same* node, the next among their URLs. Ten survivors held 650 to 1,900 forwarded appends each, and the other ten none. The limit is 1,871, which explains "too many calls to the node are unanswered" |
| 2 to 6 | The commits of five of those ten took 0.75 to 1.2 s. They ended their takeovers at 4 to 8 s, and most others by 5 s |
| 5 to 15 | Five heirs were relieved for lagging, one after another. Four partitions of the sixth largest tree moved a second time, the last at 12.7 s, and that one then a third time. Nearly all waits of over 8 s that the servers logged were in this tree |
| to 19 | The longest wait at one server was 12.9 s. The rest was spent in the benchmark's writers, behind an earlier batch or a parent |

The parents from the store were 9,000 a second for two seconds, and a tenth of that after six. Owners with the most of them were not the slow ones, so I do not take them for a cause.
A parent without a mark does hold its child's partition up. But that only passes on the wait for a partition that is moving, which the child has anyway. Both are unchanged.

## Each relief made the next

The takeovers in the logs show where each partition went.

| seconds | relieved | its partitions went to | then |
|---|---|---|---|
| 8 | 30 | 23 and 18, 16 each | 18 lagged |
| 12 to 20 | 18 | 32 got 31, and 42 got 25 | the commits of 32 went from 0.23 to 0.7 s |
| 28 | 32 | 35 got 34, just after its own rest | 35 lagged |
| 36 | 35 | 18 got 55, and 39 got 27, just after their rests | both lagged |

Relief chose its heirs as a failure does: four at most, those with the fewest shares first. Those with the fewest were the slow ones that had just been relieved.
Later the machines 18, 27 and 35 got their work back within a few seconds after each rest, and lost it again. Before the cut nobody was relieved, and the servers logged appends of over 5 s in one second only.

| change | why | its story in `failures/fleets.rs` |
|---|---|---|
| A relieved owner's shares go to all owners that keep up, in turn | It releases them, so heirs need not be few | `the_work_of_a_lagging_owner_makes_no_heir_lag` passes: each partition moves once |
| For 10 s after a failure, lagging relieves nobody | A move from a slow heir stopped appends for 3 to 5 s, and its slow commits for one. The loads that the verdict compares are of before the failure until then | `an_heir_that_lags_only_while_it_takes_over…` passes: no second move |
| An owner that was relieved gets a sixth of its shares back in a step, and only while it keeps up | It should stop at about what it can carry. The mover remembers it for ten minutes | **Its story failed:** the owner got all 41 partitions back. [That was cured later](moves-that-took-seconds.md#the-changes) |
| A writer that leaves its owner draws the next URL, in both clients | It halves the forwards of the busiest survivors. Python's all went to the first URL | none; each client has a test |

The third change is too quick for its evidence, by my reading. Six steps took about 7 s, and it takes nine slow slots of twelve, each at least 0.2 s apart, to show that an owner is behind. Its first slots, with little work, were fast.
A step should probably wait 4 s for the verdict on the one before. That must apply only to owners that lagged, since one that merely answered late has to get its work back within its story's 36 s.

The prices: an owner that is really slow keeps its work for 10 s longer after another's failure, and the balancer rests while a relieved owner lacks some of its shares.
A relief still takes all of an owner's work in two or three steps. Smaller steps might end it sooner, but leave a very slow owner in the way for longer. That was not tried.

## The benchmark's writers could not catch up

With a batch each second, a writer had one request in flight, and sent exactly one batch in it. So it fell behind for good while a round trip took over a second, and gained under a second for each second otherwise.
Calm appends to large trees took 0.45 s at the server, and 0.7 to 0.8 s at four owners. Writers fork from each other, so a tree's writers all follow its slowest. That made the p99 of 1 to 4.6 s in the calm, and much of the 70 s.

The clients do better in two ways.

| | the clients | the benchmark | with the patch |
|---|---|---|---|
| what comes while a writer cannot send | joins the next batch, up to 16,384 nodes or 2 MiB | waited for a round trip of its own | as the clients, up to the first batch with an unsaved parent |
| requests in flight | 8 | those of 0.75 s | the same, or `--in-flight` |

Each batch still counts from when it was due. **A writer is then like a client with `in_flight` set to 1,** at that interval. In a stall, clients with the default would open up to eight times the connections, and gather later.
That is harder for the servers, and was not run: the largest tree's generator would need over 50,000 open files, and had 20,000. Figures of writers that are behind cannot be compared with earlier ones.

## What a calm fleet's CPU goes to

The 30 owners used 41 cores in their processes and 22 more in the kernel and the tunnels, for 50,000 batches a second. This is a least-squares fit over 222 spans of 6 s in which the host took under 2% of the owner. It explains 75% of the variance, and is no profile.

| | a second | µs each, in the process | outside it | cores in all |
|---|---:|---:|---:|---:|
| calls between nodes, both ends | 29,800 | 307 | 218 | 16 |
| batches of 100 nodes | 49,800 | 186 | 100 | 14 |
| reads of the store | 18,000 | 176 | 126 | 5 |
| merges of the logs, as counted | | | | 5 |
| the rest, which includes the slots' writes | | | | 19 |

So the nodes themselves take under 2 µs. An owner answers about 1,000 calls a second whatever its load: about ten lines of the ring, each for parents and for looks, call every 24 ms.
With stolen time the fit gives more for each, and 4 cores of the total are left over. No such fit was made for 0.8.0.

The reads are 540 a second for each owner, of about 600 bytes on average, and almost none is of a parent. The samples do not name their objects.
In a simulation of 30 owners whose batches all forked from other owners, with half as many slots, 97% were looks at slots of logs: 60 a second at the owner's own, and 83 at others'. It had one tree, so it leaves out the manifests and descriptors of a thousand.
By the code, an owner that is asked to confirm its log reads the four or five slots of its mark about 45 times a second. So most of the reads are probably the checks that parents are still stored.

One owner was the generators' only `--url`, and so described twelve large trees every 2 s. That took 1,700 reads and 105 listings a second, which is 60% of all owners' listings. Some descriptions took 76 s. That was not traced.

## What has run

All four changes and the benchmark's are in the product. They ran only together, [once on separate machines](machines-of-0.10.0.md#the-fleet), so no gain is known by itself.
The new stories were not seen to fail without their changes. The story of the gradual return still fails, and is only a patch.

## What is left

- **Fewer calls.** Looks could ride on the calls for parents, with their answers on later replies, or the interval could grow with the owner's load. Either could save up to 8 cores.
- **A takeover under load takes 2 to 5 s,** since it has about ten round trips in a row. So each move to or from a machine that has lost half of its CPU can still make appends wait over 5 s.
- **Heirs wait for the first append,** 0.8 s after they know of the failure.

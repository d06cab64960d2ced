# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Entries describe the code as it was when they were written; [docs/](../docs) describes it today.
[bugs/](bugs) has a note for each bug that was traced. The code of designs that lost is in [rivals/](rivals), and in the other folders here.

## The index and the levels

- [The index: towers, trails and anchors](index.md)
- [The baseline: the engine before packs](baseline.md)
- [Packs](packs.md)
- [Packs against heavy paths](packs-against-heavy-paths.md)
- [Levels in place of packs](levels.md)
- [Levels against windows and cells](levels-against-windows.md)
- [The write path: one merge, and a copy only where it shortens a path](write-path.md)
- [Pull against push, in the lowest level](pull-against-push.md)
- [An exchange, so that all compact nodes share a window](exchange.md)
- [One claim for a job, however many nodes work on it](one-claim.md)
- [What limits the levels' lag](limits-of-the-lag.md)
- [Errands: spreading one tree's packing](errands.md)
- [Sharing the levels among uneven machines](sharing-the-levels.md)
- [Levels that are cut by time and sorted by cell](levels-by-cell.md)
- [Writing the levels that are sorted by cell](jobs-by-cell.md): labels in ingest, and windows and merges as jobs.
- [The spine's rows held the merges up](rows-held-merges-up.md)
- [Reading the levels that are sorted by cell](paths-by-cell.md): the resolver and the spine.
- [Cells against spans at the full rate](cells-against-spans.md): copies and trunks, the merge at rest, and why cells were chosen.
- [Checking and repairing the levels that are sorted by cell](repairs-by-cell.md), and the plan for a tree of 0.9.0.
- [Making cells the default](cells-by-default.md): what the spans' tests found, and how the runs heal.
- [A tree of 0.9.0 goes on with runs](from-spans-to-runs.md): keeping its spans against converting it.
- [Cells that are too large](large-cells.md): a merge with one worker, rebuilt trees of 0.9.0, and the size of the manifest.
- [The builder of spans](rivals/spans.md), and how to run it.
- [Jobs count decoded bytes](jobs-count-decoded-bytes.md)
- [Checking and repairing the levels](repair.md)
- [How the levels' jobs keep to their memory](cells-in-parts.md)
- [What a query holds of the levels](memory-of-climbs.md)

## Appends and the log

- [Shorter commits for writers that wait for each other](shorter-commits.md)
- [A proof needs the log's end as of its call](proofs-as-of-the-call.md)
- [The commit protocol](commit-protocol.md)
- [Ids](ids.md)
- [Finding parents](finding-parents.md)
- [Old parents need no block](old-parents.md)
- [One pass over a log for all its partitions](passes-over-a-log.md)
- [Acknowledgements beside queries](acknowledgements.md)
- [The CPU that every batch pays](ingest-cpu.md)
- [An ingest node in 256 MiB](ingest-memory.md)
- [Reading untrusted Arrow](arrow-input.md)
- [Who may acknowledge a batch](receipts-and-hints.md)
- [Hand-overs: a batch waits for a parent that is not saved yet](hand-overs.md)
- [One log for each ingest node](shared-log.md)

## Compaction and age

- [Several merges of one log](several-merges-of-one-log.md): claims that are published in order, and load by real speed.
- [A slow compact node only does less of the levels](slow-compact-nodes.md)
- [Compaction: tiered against levelled](compaction.md)
- [A tree that ages](ageing.md)
- [Light and idle trees](many-trees.md)
- [Many machines, from 0.2.0 to 0.7.0](scale-to-0.7.0.md)
- [Names that never come back, and one gate for deletes](names-and-deletes.md)

## Path queries

- [Popular paths](popular-paths.md): why 0.10.0 answered fewer paths than 0.9.0, and why a path's cost grows.
- [Paths of many blocks](paths-of-many-blocks.md): where a p99 of 6 s comes from, and nine shapes against 0.9.0.
- [Keys apart](keys.md)
- [Keys' index rows](key-rows.md)
- [What a rare-kind query costs its node](rare-kind-queries.md)
- [Replies from shared columns, sent oldest first](shared-columns.md)
- [The read path: fewer bytes, fewer rounds, and heads on demand](read-path.md)
- [The main job: where 32 cores go, and sending in order](sending-in-order.md)
- [The last timings of the main job, and what they leave unexplained](last-read-timings.md)
- [Performance up to 0.7.0](performance-0.7.0.md)
- [Streaming paths, and admitting queries by cost](streaming-and-admission.md)
- [One pool and one fair queue for all queries](fair-queue.md)
- [Letting the query nodes' caches add up](routing-by-trunk.md)
- [A home for each light tree](homes-for-light-trees.md): a short path's reads by purpose.
- [Rounds in the archive](rounds-in-the-archive.md): how a cold path went from 11 rounds to 7.
- [Leaving a frozen query node](frozen-query-nodes.md)
- [Work that outlives its request](abandoned-work.md)

## Questions across a tree, and triage

- [Questions across the tree](across-the-tree.md)
- [SQL with windows along paths](sql.md)
- [A model's trial of the guide to SQL](sql-trial.md)
- [Scans on all query nodes](spread-scans.md)
- [The priority of scans](priority-of-scans.md)
- [Every other call, timed](other-calls.md)
- [When does a path show where a bug became likely?](turning-point.md)
- [Signatures: from crashes to bugs](signatures.md)
- [Marks that follow their crashes](marks-that-follow.md)
- [A gate that refuses to guess](gate-that-refuses.md)
- [Counting bugs at a cost that does not grow](bug-table.md)
- [Which faults does a bug need?](causes.md)
- [Samples that do not depend on ids](samples-by-shape.md)
- [Letting campaigns end: close, prune and retain](retention.md)
- [Holding retention policies when the store may have gone back](held-policies.md)
- [A tree is due before its policy removes it](due-trees.md)
- [Pruning a tree that is still written](live-pruning.md)
- [Recording a drop on a full store](ballast.md)
- [Revisions: a late change undoes nothing newer](revisions.md)
- [Triage from the clients](triage-clients.md)
- [The page as a tool for triage](web-triage.md)
- [One place for what lasts between the page's views](web-state.md)
- [What counts as a crash](what-counts-as-a-crash.md)
- [Showing a 400,000-node path in a browser](web-path-list.md)
- [SQL gives the right rows or an error](right-sql.md)
- [Signatures that split in doubt](signatures-in-doubt.md)

## The store

- [One limit for a link](one-link-limit.md)
- [One scheme for the store's traffic](store-traffic.md)
- [Throttling, and one write a second to a name](throttling.md)
- [Hot objects, and a full store](hot-objects.md)
- [Stores, gateways and machines that differ from ours](outside-faults.md)
- [What requests cost](requests.md)
- [A doubt is not an absence](doubt.md)
- [Recording a drop with no write](punch-card.md)

## Losses in the store, and backups

- [A store that goes back in time](restores.md)
- [Strays and holes](strays-and-holes.md)
- [Accidents of the log, before and after its redesign](log-accidents.md)
- [Making the shared log safe](log-recovery.md)
- [A recovery keeps what survives](keeping-what-survives.md)
- [Giving up merged nodes](giving-up-merged-nodes.md)
- [A cluster has one store](one-store.md)
- [Code for old programs, and where the fault model ends](old-programs.md)
- [Threats to each promise, and their tests](threats.md)
- [Backups while appends go on](backups.md)
- [One backup folder, several histories](backups-of-several-histories.md)

## The cluster

- [Liveness between nodes](liveness.md)
- [One failure detector](one-failure-detector.md)
- [Who is a member](who-is-a-member.md)
- [Spreading partitions by load, on machines that share hosts](balancing.md)
- [The roster stores the placement](stored-placement.md)
- [Slow owners, and moves that start jobs](slow-owners.md)
- [The fleet's table](fleet-table.md)
- [Owners that pass their load on](passing-the-load-on.md)
- [Moves that took seconds, and owners suspended for a slow store](moves-that-took-seconds.md)
- [Checkpoints bound what an heir reads](checkpoints.md)
- [Admission: what a node takes on, and from whom](admission.md)
- [Overload: what answered slowness with more load](overload.md)
- [When a node should go on, say that it is not ready, or exit](failing-loudly.md)
- [Many nodes, streams and trees on one machine](many-nodes.md)
- [Scaling out](scaling.md)
- [Ten times the rate, with the shared log](ten-times-the-rate.md)
- [A third of the machines lost](a-third-lost.md)
- [The final design on separate machines](separate-machines.md)
- [The figures of 0.10.0](figures-of-0.10.0.md): nine shapes, links and a rolling restart on one machine, against 0.9.0.
- [Polls begin when a heartbeat goes unanswered](a-quicker-election.md)
- [A slow owner loses only what it cannot carry](relief-in-proportion.md)
- [A slow query node only does less](slow-query-nodes.md)
- [Figures after 0.10.0](figures-after-0.10.0.md)
- [The main job beside one slow machine](one-slow-machine.md): nine machines, the brief's tree, and what stands in the way.
- [0.10.0 on separate machines](machines-of-0.10.0.md)
- [Where a large tree's paths spend their reads](reads-of-a-large-tree.md): on promotions below the last trunk, and not on the number of runs.
- [Where the time goes](where-the-time-goes.md)

## Clients

- [Decoding paths in the clients](client-decoding.md)
- [The main job through Python](python-read-path.md)
- [A long path in the command line and the Rust client](paths-at-the-command-line.md)
- [When the client retries](client-retries.md)
- [The server confirms a held path](confirmed-paths.md)
- [A Rust writer that blocks](blocking-writer.md)
- [The Python writer](python-writer.md)
- [What excuses a Python program's unsaved nodes](python-unsaved-nodes.md)
- [The Python writer's callers hold no lock](python-writer-without-locks.md)
- [Writers that are not closed, and handing nodes over](writers-that-are-not-closed.md)
- [The Python client as a guest in a simulation](python-as-a-guest.md)
- [64-bit numbers in pandas](exact-numbers-in-pandas.md)
- [Importing an edge list](import.md)
- [An import on many cores](import-on-many-cores.md)
- [Importing only what is new](importing-what-is-new.md)
- [Refusing the doubt in `import`, and exact text](refusing-the-doubt.md)
- [Copying paths into a tree that has some of them](copying-twice.md)
- [The agent's answers rest on evidence that is younger than the line](agent-evidence.md)

## Building and testing

- [One fault checker, and its runs on the shared log](one-fault-checker.md)
- [A first use, from the docs alone](first-use.md)
- [The build](build.md)
- [The engine's crates](crates.md)
- [Making the tests quick](quick-tests.md)
- [The simulation](simulation.md)
- [Guards are marked in the source](guard-marks.md)
- [Checking a real cluster from outside](fault-checker.md)
- [Failing seeds, and checks that had been fitted](fitted-checks.md)
- [An independent check of the shared log](checking-the-shared-log.md)
- [The last check of 0.8.0](the-last-check.md)
- [Changed tests, and whether they are as strict](changed-tests.md)
- [Second readings of 0.9.0](second-readings-of-0.9.0.md)
- [Second readings of 0.10.0](second-readings-of-0.10.0.md)
- [The last check of 0.10.0](promises-of-0.10.0.md)
- [Loosened tests, made strict again](restored-tests.md)
- [Tests that failed now and then](chance-failures.md)
- [100,000 new seeds on 0.7.0](seeds-of-0.7.0.md)
- [New seeds on 0.8.0](seeds-of-0.8.0.md)
- [New seeds on 0.9.0](seeds-of-0.9.0.md)
- [New seeds on 0.10.0](seeds-of-0.10.0.md)
- [Where the documents disagreed](disagreements.md)
- [The stand-in store: layout on disk, threads and HTTP version](standin-store.md)
- [The benchmark's trees and its checker](benchmark-design.md)
- [Leads that nobody has followed up](leads.md)
- [Seeds that failed after 0.10.0](seeds-after-0.10.0.md)

## Measurements

- [Rootline beside ClickHouse and LMDB](peers.md)
- [Figures of 0.8.0 and 0.9.0](figures-before-0.10.0.md): what the manual had until 0.10.0.
- [The figures of 0.2.0](performance-0.2.0.md)
- [The levels against 0.2.0, run by run](levels-against-0.2.0.md)
- [The new write path against 0.3.0, run by run](against-0.3.0.md)
- [What the fixes since 0.4.0 cost, run by run](cost-of-the-fixes.md)
- [What the fixes since 0.8.0 cost the main job](cost-of-the-second-fixes.md)
- [What fixing the root causes costs the main job](cost-of-the-root-causes.md)
- [The storm after a pause, on a quiet machine](storm-on-a-quiet-machine.md)
- [A move starts no job](a-move-starts-no-job.md)
- [What 0.7.0 costs, run by run](cost-of-0.7.0.md)

## Safety

- [A read has three outcomes](three-outcomes.md)
- [Ending every stream after a restore or a recovery](ending-streams.md)
- [One place repairs](one-place-repairs.md)
- [A record before each acknowledgement](record-of-acknowledgements.md)
- [A record for each section of a log](sections-of-the-record.md)
- [A stall ends no log](stalls-end-no-log.md)
- [Only a partition's owner vouches for its parents](only-owners-vouch.md)
- [The waits of an append](waits-of-an-append.md)
- [Heavy slots, and writers that await their acknowledgements](heavy-slots.md)
- [Aimed faults at vouching, the placement and the cache of paths](testing-owners-placement-and-cache.md)
- [Aimed faults at the checkpoints, the search for orphans and the agent](testing-checkpoints-and-the-agent.md)
- [Aimed faults at the import, trunks, spread scans and the backup's checks](testing-imports-trunks-and-scans.md)
- [Aimed faults at trunks, old trees, old parents, the archive and spread SQL](testing-deep-trees.md)
- [The upgrade from 0.9.0, and the last changes to 0.10.0](testing-the-upgrade.md)
- [Judging an owner by its real work](judging-by-real-work.md)
- [Telling twins apart in an import or a copy](telling-twins-apart.md)
- [A node is known by its birth](births.md)
- [Checking the fixes of 0.10.0](checks-of-0.10.0.md)
- [Stalls, moves and bad listings on real processes](stalls-on-processes.md)
- [Four simulations that the changes of 0.10.0 shifted](shifted-simulations.md)
- [The Python client under gevent](python-under-gevent.md)
- [The Python client at C's `exit`](python-at-the-exit-of-c.md)
- [A test for each guard, and tests that failed by chance](tests-for-guards.md)
- [Serving the oldest reply first on a full link](a-full-link.md)
- [A cache of paths on disk](paths-on-disk.md)
- [Sending and reading fewer bytes](fewer-bytes.md)
- [An agent for workers that fork](agent.md)

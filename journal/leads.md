# Leads that nobody has followed up

Models that tested the fixes after 0.10.0 left these. They come from reading, or were seen once. Delete a lead when it becomes a test, or is ruled out.

| part | lead |
|---|---|
| log | Orphans three partitions deep, and the fence of a repair that adds lost epochs, were tried only in the simulation |
| log | An empty Arrow record batch with a list offset that is not 0 got 400 |
| log | A 429 may never make a client leave a former owner |
| stories | One more request at each takeover made `no stream went to partition 0` fail 19 stories of fleets in their setup, and others miss their bounds by a few percent: `a_writer_that_waits_for_each_acknowledgement_is_not_paced`, `a_store_that_is_slow_for_all_keys_…`, `blocks_that_a_window_found_damaged_…` and `the_merge_of_one_large_cell_…`. The slow store's median was 5 to 8 s then, and is not traced |
| pruning | Seeds 3750900025799 and 3750900052199 [take 141 and 178 s](bugs/pruning-rereads-paths-for-each-bug.md) of the client's 270, for an unknown reason. A slow store may fail a pruning with a final error, in `causes_to_keep` |
| levels | `relay` on a compact node of 96 MiB left 300 windows unmerged, and 18 million roots took one of 128 MiB to 200 MiB |
| levels | Where one owner merges three busy logs itself, windows have seven runs and one in turn. The runs may become known in bursts, which would add seconds of lag. `merges_that_drop_nothing…` pins `part_bytes`, and so never covers cells in parts |
| seeds | The checker's `tests_its_seal` stays set if `send_wrongly` fails |
| agent | 256 idle workers, each with half a line of over 8 KiB, may stall all such lines. A damaged old file may make each `saved` seal every stream |
| SQL | Faults during spread scans, and windows along paths in large trees, were not tried. The page showed `cast(1234567890.123456774144 as decimal(30,12))` rounded, and `[1.0,2.5]` as `["1.0",2.5]` beside a number of 16 digits |
| gate | The reports of Swift, Zig, Julia and .NET, interleaved stacks, logs over 256 KiB, and limited tokens were not tried. A baseline of seven crashes gave one false `new` cause |
| imports | An import may exit with 0 after a failover has taken nodes that it had counted as present. A Python writer resolves an ambiguous key to its own node |
| operator | The move of a striped cluster, the changes to `recover`, `--quick`, and a renewal of the card that races a punch were not tried. systemd's `KillMode` may end SQL's children during a drain |
| upgrades | Nine scripts of old marks need builds of 0.8.0 and 0.9.0, and have not run on the new signatures |
| policies | `retention/withdrawn_policy_returns_behind_a_suspended_node` now cuts the node off later, since a withdrawal needs the roster. It is not shown to be as strict: it still passes if `time_since_any_batch` asks only serving members. The policy then stays due for 55 s, for an untraced reason. Try the same change on aa65aa52 with the old script |
| notes | `an_idle_node_notices_that_its_last_change_of_a_tree_is_lost` is expected to fail, and no fix was tried. It was not tried on aa65aa52 |
| merges | A resting node claims nothing ahead (`visit/claims.rs`), so a log that is 500 slots behind got one merge at a time with no compact node. A node whose uploads hang seems to get the first merge back after each lost race, since `Standing::note` misses that loss. Stores with one write a second, and a full backlog, were not tried with several merges |
| log | The loser of a slot that was sent twice can land after its collection, and then stays while its log lives: 69 slots and 35 MB in one run |
| levels | After [a load of 30 billion](one-slow-machine.md#the-briefs-tree), the lag rose for 130 s at rest with no window claimed. A merge took 41 s on a healthy machine. Merges of over 32 MiB have no story, and no tester has aimed at neighbouring merges |
| stories | [Patch B of the election](a-quicker-election.md#what-fails-with-b) only adds wakes, and fails 25 stories. One of them loses an owner its partitions although all are slow alike |
| tests | The guards that came with several merges, proofs and relief were not run through `remove_guards.py`. The stories of `slow_builders`, `segments` and `uneven_owners` were not seen to fail on f34497fd |
| untested | No tester has tried SQL's exact comparisons, the times that a pruning stores, the clients' choice of query node, the earlier polls or the collector's change |

# Seeds that failed after 0.10.0

A seed replays only on its own commit: `sweep --trace SEED`.

| seed | commit | what happens | state |
|---|---|---|---|
| 3001500017930 | aa65aa52 | A node is saved below a lost parent | [Fixed](bugs/replaced-owner-builds-on-its-successor.md) |
| 2501700100854 | aa65aa52 | A slot is deleted that the manifest needs | Open; see below |
| 3001700102332 | aa65aa52 | A path takes over 90 s, after the faults have stopped. The node has no cache, blocks have two nodes, and the store takes 150 ms. It is still reading data files at the end, and the store has not gone back yet | Open, as slow stores with tiny files are. No answer is wrong |
| 1001700100780 | aa65aa52 | A batch of large events is refused as `overloaded` for 95 s, while others pass. The link has 20 kB/s | Open, as `a_small_node_on_a_very_slow_link_takes_each_batch_in_time` |
| 3750900025799 | a build that was not committed | A pruning does not end within the client's patience. One more request at each takeover brought it back | Not traced. It passes by its timing |
| 3250900046198 | 8ed7ee98 | A pruning does not end within the client's patience | [Fixed](bugs/pruning-rereads-paths-for-each-bug.md) |

## A stale rebuild takes a lost manifest's place

In 2501700100854 the manifest is lost, and nodes make a new one from the logs. The old one is put back first, so their writes are refused. Merges and a collection follow. The manifest is lost again just as one of those writes is repeated, and that write lands.

The rebuilt manifest has no runs, and needs slots that are being deleted. Its version is the clock's, so it is above the watermark, which would otherwise show it to be old. The tree is then `corrupt`, and the error names a slot where it should name the manifest.
It takes two losses of one manifest, and a write that is late by a whole collection. The story is `a_late_rebuild_in_a_manifest_that_is_lost_again_is_not_taken_for_the_newest`.

Not tried yet: let the watermark name the lineage of its manifest, such as `rebuilt_in`, and take any other lineage for an old version.

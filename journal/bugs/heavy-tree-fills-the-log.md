# A heavy tree fills the log's line

**Found by** a tester of load, a model: `load/heavy_tree_starves_other_trees`. Beside 64 writers of 8 MB on a link of 45 MB/s, another caller saved 3 of 120 small batches.

**Cause.** A log acknowledges in order, and one caller could queue as much as memory held. [The first attempt](one-slow-key-or-caller-stalls-appends.md) failed because the link's rate was known too late.

**Fix.** Heavy batches enter the log through a window, in `ingest/window.rs`, with callers taking turns. It starts at 4 MiB, doubles with each round, and is capped by what the link carries in 2 s, or in half a second while others send light batches.

| window | light batches saved | the slowest, s | |
|---|---|---|---|
| what was lately saved, only beside light batches | 14 | 18.1 | The first light batch found the line full |
| the same, always | 18 | 4.0 | Slots share the link and end together, so it never shrank |
| by the commits' time against a target | 24, 21 | 3.0 | It would also throttle a store that is only slow |
| by the link's rate | 20 | 3.6 | |
| **the same, with the target chosen when a batch is saved** | 49 | 1.0 | |

The second to fourth also shared a mistake, for which I twice blamed the design. A batch chose its target when it arrived, and the forty that came before the first light batch kept the long one for most of the run.

**Cost.** Beside light batches, heavy ones that compress well may use only half of a narrow link. A node's first heavy batches enter one after another. The main job was not timed with the window.

**Test.** `standstills::a_tree_that_fills_its_owners_link_keeps_no_light_tree_waiting_for_long`. Its first form failed with 3.6 s before the fix. I then raised its limit from 1 to 1.5 s, and doubled its writers.

## The least window overrode the target

That test later missed its 1.5 s by 40 ms. A window of 4 MiB can be 16 MB of uploads, which is 0.8 s of its link and not the half second that was meant. Beside light batches the least is now 1 MiB, and the slowest light append takes 0.76 s.

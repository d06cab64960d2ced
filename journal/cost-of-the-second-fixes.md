# What the fixes since 0.8.0 cost the main job

`journal/compare-reads target/release/rootline 8467 search`, on 32 otherwise idle cores, in turn with 0.8.0. Times are in ms, in the order of the runs. No run had an error or a retry.
Between the two sets, the window of heavy appends was rewritten.

| | 0.8.0 | 934c7b3d | 0.8.0 | fc143aea |
|---|---|---|---|---|
| warm p99 | 482, 405, 418 | 351, 433, 440 | 364, 416, 407 | 440, 431, 349 |
| cold p99 | 581, 559, 697 | 532, 640, 490 | 454, 525, 566 | 556, 531, 513 |
| acknowledgements' median | 160, 156, 206 | 245, 241, 230 | 161, 151, 155 | 230, 223, 224 |
| their p99 | 339, 270, **1,666** | **1,274**, **814**, 374 | 299, 290, 293 | **1,285**, 365, 374 |
| their p99 in the cold burst | 322, 221, **1,145** | 644, 363, 382 | 335, 234, 718 | 310, 365, 315 |
| million nodes/s | 1.5, 1.5, 1.4 | 1.4, 1.5, 1.5 | 1.5, 1.5, 1.5 | 1.5, 1.5, 1.5 |
| the same in the cold burst | 1.5, 1.5, 0.25 | 2.3, 1.5, 1.4 | 1.6, 1.5, 0.32 | 1.3, 1.2, 1.5 |
| warm median | 237, 230, 206 | 217, 248, 226 | | |
| queries a second | 789, 832, 892 | 891, 769, 838 | | |
| CPU for a query | 10, 10, 9.8 | 9.8, 10, 9.7 | | |

The second round trip adds about 70 ms to an acknowledgement. The slower cold burst of [the first fixes](record-of-acknowledgements.md) did not show again.
Three of six runs had a p99 of acknowledgements over 0.8 s, against one of six on 0.8.0. That is untraced.

## A third set

| | 0.8.0 | f7462836 |
|---|---|---|
| warm p99 | 465, 556, 488 | 396, 483, 615 |
| cold p99 | 539, 520, 505 | 644, 536, 621 |
| acknowledgements' median | 162, 177, 165 | 222, 224, 231 |
| their p99 | 320, 361, 306 | 380, **717**, 373 |
| their p99 in the cold burst | 319, 264, **1,194** | **1,086**, 327, **996** |
| million nodes/s | 1.5, 1.5, 1.5 | 1.5, 1.5, 1.5 |
| the same in the cold burst | 1.6, 1.5, 0 | 0.28, 1.5, 0.98 |

The three highest warm p99s are of the runs that waited longest for their host's CPUs, 31 to 72 s.

## The release

Only fixes for lost manifests, recoveries and signatures came after this commit.

| | 0.8.0 | 00458773 |
|---|---|---|
| warm p99 | 399, 385, 408 | 440, 354, 463 |
| cold p99 | 541, 494, 520 | **675**, 497, 560 |
| acknowledgements' median | 160, 157, 156 | 234, 234, 242 |
| their p99 | 315, 305, 282 | 384, **779**, 391 |
| their p99 in the cold burst | 483, 331, 540 | 507, 453, **917** |
| million nodes/s | 1.5, 1.5, 1.5 | 1.5, 1.5, 1.5 |
| the same in the cold burst | 1.1, 1.5, 0.58 | 1.5, 1.4, **0.25** |

The first and third runs of the fixes waited 34 and 38 s for their host's CPUs, and the others at most 15. So these runs cannot tell slower paths from noise.
Again one run of three had a slow p99 of acknowledgements, and it was the one that waited least. That is still untraced.

Requests that the last fixes add:

| where | what |
|---|---|
| the upgrade | about three writes for each older tree |
| a manifest that is written again | three reads for each merged file |
| the backup of a pruned tree | a read for each stream's name |
| a growth, with several stores | two or more listings of each store |
| `recover`, with several stores | a listing of each log for each tree, and a read of every slot's directory |

In a tree of several partitions, some links between partitions are about 4 bytes longer. The stored bytes were not measured.

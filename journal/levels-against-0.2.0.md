# The levels against 0.2.0, run by run

The aim was that no shape's p99 be worse than with 0.2.0. We suspected that appends and cold bursts had slowed in *scatter*, *shuffle* and
*rerun*. The guess was wrong for appends at the ordinary rate, and for *rerun*. [docs/performance.md](../docs/reference/performance.md) has the method.

## Comparison 1: main at 3be695a against 0.2.0 (idle 32-core EPYC, alternating, seeds 7301-7303)

**No wrong answer, no failed run.** 20M nodes of history, 1,000 writer changes, 4 s warm-up + 20 s, then bursts. Cells give the three runs in seed order.

**Cold bursts are slower than with 0.2.0**: shuffle (+27%), scatter (+22%), search rare (+18%) and search all (+18%); each worse in all three pairs. rerun's is better.
**Ingest has not regressed**: 1.50M nodes/s and 0 retries in every run of main; acknowledgement p99 equal or better. Warm p99 is better, or level (shuffle).

| | | search | shuffle | rerun | scatter |
|---|---|---|---|---|---|
| warm rare p99, ms | 0.2.0 | 151, 162, 137 | 384, 484, 380 | 290, 311, 392 | 189, 184, 206 |
| | 0.3.0 | 91, 104, 92 | 398, 420, 290 | 248, 289, 250 | 168, 170, 170 |
| queries a second | 0.2.0 | 4723, 4172, 5466 | 2097, 1944, 2274 | 2883, 2664, 2624 | 3850, 3803, 3304 |
| | 0.3.0 | 14786, 10818, 14458 | 2678, 2264, 3194 | 3739, 3384, 3646 | 5892, 5757, 5810 |
| reply, kB | 0.2.0 | 1580, 1560, 1550 | 1650, 1660, 1660 | 1510, 1510, 1500 | 1450, 1470, 1470 |
| | 0.3.0 | 213, 235, 225 | 476, 483, 486 | 149, 144, 165 | 167, 166, 167 |
| M nodes/s | 0.2.0 | 1.50, 1.50, 1.50 | 1.50, 1.45, 1.50 | 1.50, 1.50, 1.50 | 1.50, 1.50, 1.50 |
| | 0.3.0 | 1.50, 1.50, 1.50 | 1.50, 1.50, 1.50 | 1.50, 1.50, 1.50 | 1.50, 1.50, 1.50 |
| acknowledgement p99, ms | 0.2.0 | 230, 243, 240 | 968, 1167, 549 | 232, 243, 236 | 238, 235, 241 |
| | 0.3.0 | 219, 229, 222 | 558, 536, 297 | 239, 238, 219 | 237, 220, 252 |
| cold burst, rare, p99, ms | 0.2.0 | 331, 304, 294 | 765, 1001, 1048 | 453, 596, 458 | 498, 482, 564 |
| | 0.3.0 | 382, 331, 360 | 1274, 1512, 1074 | 347, 351, 360 | 607, 566, 792 |
| its p50, ms | 0.2.0 | 284, 254, 240 | 645, 776, 784 | 396, 562, 444 | 434, 417, 527 |
| | 0.3.0 | 274, 267, 275 | 1116, 1239, 930 | 238, 272, 327 | 569, 495, 666 |
| its reads for each query node | 0.2.0 | 1918, 1794, 1836 | 3864, 3841, 3731 | 1720, 1562, 1830 | 3466, 3408, 3696 |
| | 0.3.0 | 1491, 1502, 1606 | 3530, 3640, 4001 | 1564, 1526, 1637 | 3273, 3206, 3497 |
| cold burst, all events, p99, ms | 0.2.0 | 505, 610, 584 | | | |
| | 0.3.0 | 692, 692, 649 | | | |
| most lag in the last quarter, s | 0.2.0 | 9.3, 7.5, 9.2 | 24.5, 25.1, 20.6 | 14.5, 17.2, 22.6 | 14.1, 14.3, 14.6 |
| | 0.3.0 | 6.8, 8.5, 6.6 | 18.9, 20.6, 18.9 | 11.9, 10.8, 9.6 | 13.4, 13.3, 14.3 |
| the same in the third quarter, s | 0.2.0 | 7.0, 7.0, 7.0 | 16.7, 17.2, 12.9 | 14.4, 15.1, 14.8 | 7.9, 6.6, 8.7 |
| | 0.3.0 | 6.3, 6.7, 7.4 | 12.9, 12.9, 14.0 | 10.0, 13.0, 10.8 | 6.9, 8.8, 8.1 |
| compaction beside queriers, µs a node | 0.2.0 | 1.71, 1.45, 1.34 | 2.90, 3.46, 3.54 | 2.60, 3.43, 4.10 | 1.19, 1.08, 1.12 |
| | 0.3.0 | 1.33, 1.45, 1.29 | 2.56, 2.62, 2.62 | 2.85, 3.04, 2.92 | 1.30, 1.25, 1.30 |
| compaction in the load, µs a node | 0.2.0 | 0.80, 0.64, 0.68 | 4.06, 3.93, 3.89 | 2.42, 3.86, 7.29 | 3.71, 3.61, 3.70 |
| | 0.3.0 | 0.58, 0.57, 0.73 | 4.52, 4.32, 4.72 | 2.34, 2.19, 2.48 | 4.05, 3.75, 4.20 |
| bytes per body byte after the load | 0.2.0 | 0.51, 0.52, 0.51 | 1.80, 1.81, 1.81 | 1.03, 1.67, 3.56 | 1.72, 1.72, 1.72 |
| | 0.3.0 | 0.51, 0.51, 0.51 | 1.98, 1.90, 1.91 | 0.80, 0.80, 0.89 | 1.82, 1.81, 1.83 |
| the same after the warm phase | 0.2.0 | 0.56, 0.49, 0.50 | 1.30, 1.36, 1.24 | 0.90, 1.28, 1.71 | 1.01, 1.01, 1.01 |
| | 0.3.0 | 0.48, 0.48, 0.48 | 1.26, 1.23, 1.24 | 0.80, 0.73, 0.83 | 1.05, 1.04, 1.05 |
| the load's appends, s | 0.2.0 | 15.7, 15.7, 17.6 | 21.9, 22.1, 20.8 | 7.1, 8.1, 6.4 | 18.0, 17.5, 18.1 |
| | 0.3.0 | 15.5, 16.6, 18.5 | 23.0, 24.4, 25.3 | 8.3, 7.7, 7.4 | 22.0, 19.4, 21.7 |
| store reads a second | 0.2.0 | 2666, 2662, 2790 | 10463, 9525, 10981 | 11117, 12619, 10901 | 8836, 8899, 8136 |
| | 0.3.0 | 3303, 3016, 3392 | 10853, 9970, 12540 | 13868, 13069, 13873 | 9852, 9702, 9664 |
| store writes in the phase | 0.2.0 | 6195, 6131, 6109 | 5228, 5144, 5567 | 6080, 6021, 6244 | 6023, 6008, 5853 |
| | 0.3.0 | 5801, 5785, 5842 | 5040, 4855, 5270 | 5619, 5512, 5768 | 5619, 5535, 5513 |
| requests, dollars an hour | 0.2.0 | 8.5, 8.5, 8.6 | 19.0, 17.6, 20.0 | 20.6, 22.7, 20.4 | 17.3, 17.4, 16.1 |
| | 0.3.0 | 8.9, 8.5, 9.1 | 19.2, 17.8, 21.8 | 24.0, 22.8, 24.1 | 18.2, 17.9, 17.9 |
| ingest's cores | 0.2.0 | 5.4, 5.4, 5.4 | 9.3, 8.7, 8.6 | 5.6, 5.2, 5.0 | 7.4, 7.5, 7.8 |
| | 0.3.0 | 5.0, 5.2, 5.0 | 9.9, 10.0, 9.3 | 5.4, 5.4, 5.5 | 7.7, 7.5, 7.9 |
| query nodes' cores | 0.2.0 | 7.5, 6.6, 8.2 | 6.5, 5.9, 6.5 | 8.1, 7.5, 7.3 | 8.4, 8.3, 7.5 |
| | 0.3.0 | 8.0, 6.7, 8.0 | 5.6, 5.2, 6.2 | 6.6, 6.2, 6.5 | 6.6, 6.3, 6.4 |
| largest node's memory, GB | 0.2.0 | 1.7, 1.2, 1.3 | 2.9, 3.5, 4.2 | 2.8, 3.1, 3.4 | 2.1, 2.1, 2.1 |
| | 0.3.0 | 1.0, 1.1, 1.0 | 2.1, 2.2, 2.2 | 1.8, 2.1, 2.0 | 1.7, 1.8, 1.8 |
| WARN lines | 0.2.0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| | 0.3.0 | 0, 0, 17 | 0, 23, 20 | 17, 17, 0 | 15, 13, 24 |

- Lag in shuffle and scatter is still rising at about 1 s a second when the 24 s end, in both releases. These runs cannot show that it flattens.
- The slower bursts make about as many reads as 0.2.0's, so the cause is rounds, waiting or CPU. Not traced.
- WARNs: about 70% "a call to another node failed", the rest "request failed" (5 to 7 a run). The second comparison printed some.
- Loading the history (instant store) is about 10% slower in shuffle and 20% in scatter. Reads a second rose with the number of queries.

## Comparison 2: main at 5ae7d2b against 0.2.0 (seeds 7401-7403, 500 writer changes)

**No wrong answer, no failed run.** **The cold burst is also slower in hubs** (+42%, all three pairs) and islands' burst for all events (+20%, two of three pairs).
Every run kept 1.50M nodes/s with 0 retries. The WARNs that were printed are "the node is starting" (503 on /v1/peer).

| | | islands | sleepers | hubs |
|---|---|---|---|---|
| warm rare p99, ms | 0.2.0 | 175, 172, 167 | 145, 145, 150 | 155, 137, 147 |
| | 0.3.0 | 101, 110, 101 | 89, 83, 89 | 107, 107, 94 |
| queries a second | 0.2.0 | 4416, 4351, 4446 | 4692, 4846, 4789 | 4422, 5112, 4730 |
| | 0.3.0 | 12290, 10646, 12975 | 13810, 14772, 13104 | 9833, 10333, 13134 |
| reply, kB | 0.2.0 | 1600, 1650, 1680 | 1700, 1620, 1640 | 1560, 1560, 1570 |
| | 0.3.0 | 180, 182, 182 | 204, 196, 204 | 415, 307, 305 |
| acknowledgement p99, ms | 0.2.0 | 237, 236, 233 | 223, 247, 231 | 238, 238, 232 |
| | 0.3.0 | 226, 223, 219 | 228, 230, 228 | 242, 230, 228 |
| cold burst, rare, p99, ms | 0.2.0 | 550, 697, 755 | 541, 482, 541 | 420, 347, 377 |
| | 0.3.0 | 496, 415, 408 | 482, 428, 457 | 543, 456, 537 |
| cold burst, all events, p99, ms | 0.2.0 | 1522, 1011, 1046 | | |
| | 0.3.0 | 1256, 1074, 1383 | | |
| most lag in the last quarter, s | 0.2.0 | 14.7, 11.8, 14.0 | 9.2, 9.5, 8.5 | 12.6, 9.4, 10.2 |
| | 0.3.0 | 9.9, 7.6, 8.6 | 6.7, 8.3, 6.7 | 9.1, 8.3, 7.9 |
| compaction beside queriers, µs a node | 0.2.0 | 2.13, 1.98, 1.92 | 1.34, 1.37, 1.39 | 1.72, 1.51, 1.53 |
| | 0.3.0 | 1.70, 1.75, 1.67 | 1.35, 1.32, 1.37 | 1.56, 1.59, 1.57 |
| compaction in the load, µs a node | 0.2.0 | 3.47, 3.19, 3.08 | 2.92, 2.97, 3.01 | 0.60, 0.59, 0.65 |
| | 0.3.0 | 3.42, 3.12, 3.43 | 3.01, 3.12, 3.23 | 0.59, 0.55, 0.53 |
| bytes per body byte after the load | 0.2.0 | 1.59, 1.60, 1.60 | 1.52, 1.52, 1.52 | 0.41, 0.41, 0.42 |
| | 0.3.0 | 1.75, 1.74, 1.72 | 1.71, 1.72, 1.71 | 0.40, 0.40, 0.41 |
| the load's appends, s | 0.2.0 | 11.4, 12.4, 11.9 | 13.6, 13.4, 14.1 | 13.6, 13.4, 13.9 |
| | 0.3.0 | 14.0, 12.7, 13.7 | 15.4, 15.1, 16.0 | 15.3, 14.5, 14.6 |
| store reads a second | 0.2.0 | 3832, 3943, 3921 | 3759, 3641, 3672 | 2747, 2897, 2734 |
| | 0.3.0 | 4284, 4366, 4514 | 3877, 3815, 3806 | 3237, 3278, 3277 |
| requests, dollars an hour | 0.2.0 | 10.1, 10.4, 10.3 | 10.1, 9.9, 10.0 | 8.5, 8.8, 8.5 |
| | 0.3.0 | 10.4, 10.4, 10.7 | 9.7, 9.7, 9.6 | 8.7, 8.8, 8.8 |
| ingest's cores | 0.2.0 | 5.4, 5.5, 5.2 | 5.5, 5.5, 5.4 | 5.9, 5.8, 5.9 |
| | 0.3.0 | 5.1, 5.2, 5.1 | 5.2, 5.1, 5.3 | 5.9, 5.8, 5.5 |
| largest node's memory, GB | 0.2.0 | 2.0, 2.1, 2.3 | 1.8, 1.8, 1.8 | 1.5, 1.3, 1.3 |
| | 0.3.0 | 1.7, 1.6, 1.6 | 1.3, 1.3, 1.2 | 1.2, 1.2, 1.1 |
| WARN lines | 0.2.0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| | 0.3.0 | 2, 4, 0 | 0, 2, 0 | 18, 0, 14 |

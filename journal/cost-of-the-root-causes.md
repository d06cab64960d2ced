# What fixing the root causes costs the main job

From f67a216a to 8e61c80e came [the split into crates](crates.md), the fixes of losses and wrong answers, and [stalls that end no log](stalls-end-no-log.md).
The medians of the warm and cold p99, the steady acknowledgements, the rate and the total CPU stayed within the start's range. [A few others](#outside-the-starts-range) did not.
The start's own warm p99 varies by a fifth, so three runs cannot rule out a cost of a tenth.

## Method

In a checkout of each commit:

```sh
cargo build --release --locked --bin rootline
PHASES=mixed,burst-mixed journal/compare-reads target/release/rootline 7341 search
```

Each side ran three times, in turn and the start first, on a virtual machine with 32 otherwise idle AMD EPYC cores and 128 GiB, whose host has other tenants. No run was left out.
A run loads 20 million nodes, 400,000 deep, into a new cluster on the stand-in store with S3's latencies. Then 4,000 writers offer 1.5 million nodes a second, while 200 queriers ask for paths: for 15 s (warm), and in a cold burst.
Each commit runs its own generator; the candidate's only adds other shapes. Every answer is checked. No run failed, and no query was retried.

## Every run

Times are in ms, in the order of the runs. The last column compares the candidate's median with the start's range.

| | start, f67a216a | candidate, 8e61c80e | median |
|---|---|---|---|
| warm p50 | 276, 221, 225 | 260, 227, 262 | inside |
| warm p99 | 510, 415, 457 | 507, 452, 549 | inside |
| cold p50 | 562, 499, 468 | 493, 540, 535 | inside |
| cold p99 | 641, 613, 555 | 582, 598, 626 | inside |
| acknowledgements' p50 | 276, 222, 230 | 235, 231, 242 | inside |
| their p99 | 1,484, 365, 406 | 389, 390, 652 | inside |
| their p50 in the cold burst | 520, 467, 213 | 483, 715, 224 | inside |
| their p99 in the cold burst | 782, 862, 369 | 896, 1,160, 315 | **above** |
| million nodes/s | 1.5, 1.5, 1.5 | 1.5, 1.5, 1.5 | the same |
| the same in the cold burst | 0.67, 2.2, 1.5 | 1.7, 1.6, 1.4 | inside |
| queries a second | 683, 857, 825 | 723, 825, 716 | inside |
| CPU for a warm query | 10, 10, 9.8 | 11, 10, 9.9 | inside |
| query nodes' CPU in the cold burst, s | 5.0, 4.9, 4.9 | 5.3, 5.0, 4.9 | inside |
| cores of the ingest nodes | 8.2, 7.3, 7.2 | 7.7, 7.2, 7.4 | inside |
| cores of the query nodes | 6.7, 7.9, 7.5 | 7.4, 8.1, 6.6 | inside |
| cores of the compact nodes | 0.6, 0.8, 0.8 | 0.9, 0.9, 0.8 | **above** |
| CPU of the whole run, s | 780, 736, 728 | 752, 745, 703 | inside |
| waiting for the host's CPUs, s | 26, 3.0, 16 | 7.0, 2.6, 49 | inside |
| warm p99 of fresh leaves | 524, 426, 472 | 550, 452, 556 | **above** |
| of unseen leaves | 506, 413, 457 | 626, 468, 520 | **above** |
| of hot leaves | 506, 403, 443 | 469, 446, 568 | inside |
| of rare kinds | 492, 398, 450 | 503, 427, 536 | **above** |
| of common kinds | 527, 433, 466 | 509, 481, 555 | inside |
| of all kinds | 568, 437, 494 | 500, 476, 664 | inside |
| mean of the slowest 1% of warm queries | 563, 448, 502 | 685, 514, 650 | **above** |

The whole run's CPU and the waiting were measured by the host; the script prints the rest.

## Outside the start's range

- The acknowledgements' p99 in the cold burst has a median of 896 against 782, 4% above the start's worst run. The candidate has both the best run and the worst.
- The compact nodes take about a tenth of a core more, which is also the step in which the figure is printed.
- The warm tail is 2 to 5% above the start's worst run in three of six classes, and 15% in the slowest 1% of queries.

On each side, the highest warm p99 is of the run that waited longest for its host. But in the second pair, where neither waited over 3 s, the candidate was slower too: 452 against 415, and in every class.
So a slightly slower warm tail is possible. It is neither established nor traced.

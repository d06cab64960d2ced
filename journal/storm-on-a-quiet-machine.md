# The storm after a pause, on a quiet machine

`load/short_freeze_starts_a_storm_of_takeovers` had run only beside builds, where it got half of its twelve cores and 13% of its rate for three minutes. So nobody knew how much of the storm was left.

These are alternating runs of release builds on a 32-core AMD EPYC machine that ran nothing else. The later commit keeps looks, collectors and jobs out of the way of takeovers, as 93f8139a does. The load is 200,000 nodes/s.

| | thousands of nodes/s in each 15 s after the pause |
|---|---|
| 79f87c72 | 96, 278, 287, 200 |
| with that fix | 250, 210, 200, 200 |
| 79f87c72 | 62, 248, 351, 200 |
| with that fix | 72, 379, 162, 249 |
| 79f87c72 | 102, 135, 373, 249 |
| with that fix | 257, 201, 200, 200 |

All six pass the script's 45 s. The fix meets the target of 15 s in two runs of three, and the earlier commit in none. The fourth and fifth runs waited 95 and 64 s for their host's CPUs, and the others under 5.
Each run still had 1,100 to 1,600 takeovers. The fix has not been tried with too few cores.

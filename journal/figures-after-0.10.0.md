# Figures after 0.10.0

## Against 0.10.0

aa65aa52 (0.10.0, "old") and 276d1dde ("new") took turns, three runs each, on a virtual machine of 32 cores (AMD EPYC) and 128 GiB that ran nothing else. Each ran its own benchmark, with the stand-in's data in memory, a new seed, 1.5M nodes a second offered and 200 queriers. Every answer was checked.

    CARGO_PROFILE_RELEASE_LTO=false cargo build --release --locked --workspace --no-default-features --bin rootline
    O=--seconds,45,--nodes,12M,--writer-changes,200,--settle,15
    PHASES=mixed,burst-mixed journal/compare-reads target/release/rootline 73019 search,$O
    PHASES=mixed journal/compare-reads target/release/rootline 73019 relay,$O shuffle,$O

The host has other tenants. In a run of all three shapes, about 257 s, the cores together waited for it 548, 7 and 42 s (old) and 432, 57 and 27 s (new). So the first runs say little: 8 cores were stolen in old `search`, and in new `shuffle`.

Times are in ms, as p50/p99. CPU and reads are for each query, and lag is the levels' greatest.

| Shape | Run | M nodes/s | Acknowledgement | Query | Queries/s | CPU | Reads | Lag, s | Cold burst |
|---|---|---|---|---|---|---|---|---|---|
| `search` | old 1 | 1.5 | 573/1708 | 710/1594 | 263 | 12 | 7.4 | 24 | 756/931 |
| | old 2 | 1.5 | 219/375 | 305/573 | 631 | 13 | 4.3 | 12 | 570/700 |
| | old 3 | 1.5 | 218/374 | 333/648 | 569 | 15 | 4.5 | 15 | 541/672 |
| | new 1 | 1.5 | 224/388 | 261/528 | 732 | 10 | 4.9 | 15 | 545/645 |
| | new 2 | 1.5 | 220/368 | 225/396 | 855 | 9.5 | 4.6 | 15 | 398/476 |
| | new 3 | 1.5 | 222/376 | 214/398 | 894 | 9.2 | 4.5 | 14 | 467/559 |
| `relay` | old 1 | 1.4 | 633/3471 | 522/1429 | 352 | 15 | 18 | 24 | |
| | old 2 | 1.4 | 399/2660 | 458/1299 | 404 | 15 | 16 | 26 | |
| | old 3 | 1.5 | 268/1067 | 476/851 | 413 | 14 | 13 | 16 | |
| | new 1 | 1.5 | 170/334 | 450/921 | 414 | 14 | 13 | 9.6 | |
| | new 2 | 1.5 | 188/1077 | 438/1157 | 421 | 14 | 14 | 9.2 | |
| | new 3 | 1.5 | 180/603 | 446/1129 | 409 | 14 | 13 | 9.0 | |
| `shuffle` | old 1 | 1.5 | 817/1523 | 478/929 | 401 | 13 | 8.4 | 16 | |
| | old 2 | 1.5 | 780/1369 | 406/796 | 466 | 12 | 8.4 | 13 | |
| | old 3 | 1.5 | 726/1324 | 397/685 | 492 | 12 | 8.3 | 14 | |
| | new 1 | 0.95 | 9618/18112 | 506/938 | 386 | 13 | 7.6 | 17 | |
| | new 2 | 1.5 | 1340/1970 | 455/1038 | 407 | 13 | 9.5 | 9.6 | |
| | new 3 | 1.4 | 2109/3194 | 456/1131 | 408 | 14 | 10 | 9.0 | |

- **`search`:** in the quiet runs, about 45% more queries a second, with a p99 of 0.40 s against 0.57 to 0.65. Acknowledgements are alike.
- **`relay`:** acknowledgements are faster, and the lag is 9 s against 16 to 26. Queries are alike.
- **`shuffle` is worse in every run,** but for its lag in the quiet ones. There, acknowledgements take twice as long or more, 15% fewer queries are answered, and the p99 of the first byte is 719 and 857 ms against 430 and 382. The cause was not traced. Only 3 to 4 cores are idle, and an acknowledgement's time includes a writer's backlog, so a small loss of rate shows as seconds. In the busiest ten seconds, the host took 0.9 and 0.6 cores from the new runs, and 0.0 and 0.1 from the old.

## Against 0.9.0

f67a216a (0.9.0, "old") and df080b4a ("new") were built alike on another such machine. The new benchmark drove both, at a lower rate. Each shape had one run of each, so small differences mean little.

    PHASES=mixed journal/compare-reads NEW 73021 SHAPE,--program,PROGRAM,--rate,900k,--nodes,8M,--writer-changes,100,--settle,8,--seconds,10

They took turns of three shapes, about 110 s each. The cores waited for their host 18, 26 and 14 s (old) and 10, 4 and 101 s (new). In that last turn, it took 2.0, 1.4 and 2.9 cores from the three shapes.

| Shape | Run | M nodes/s | Acknowledgement | Query | Queries/s | CPU | Reads | Lag, s | Query node, GB |
|---|---|---|---|---|---|---|---|---|---|
| `search` | old | 0.9 | 217/353 | 197/341 | 976 | 9.1 | 1.5 | 15 | 0.5 |
| | new | 0.89 | 213/354 | 175/290 | 1097 | 8.3 | 1.3 | 13 | 0.7 |
| `scatter` | old | 0.9 | 212/336 | 175/336 | 1088 | 8.8 | 0.67 | 11 | 1.3 |
| | new | 0.89 | 205/354 | 215/476 | 892 | 11 | 0.81 | 9.3 | 2.2 |
| `beam` | old | 0.85 | 878/1856 | 221/392 | 852 | 12 | 4.3 | 17 | 1.7 |
| | new | 0.9 | 151/247 | 286/488 | 682 | 13 | 6.3 | 11 | 2.4 |
| `hops` | old | 0.9 | 293/777 | 264/465 | 714 | 14 | 2.7 | 17 | 1.7 |
| | new | 0.9 | 136/220 | 204/331 | 945 | 10 | 2.5 | 11 | 2.2 |
| `old-forks` | old | 0.91 | 210/352 | 201/344 | 971 | 9.6 | 1.1 | 9.5 | 0.6 |
| | new | 0.9 | 208/350 | 179/312 | 1080 | 8.7 | 1.7 | 11 | 0.8 |
| `comb` | old | 0.9 | 210/353 | 167/264 | 1164 | 8.0 | 0.14 | 11 | 0.5 |
| | new | 0.9 | 208/353 | 146/250 | 1325 | 7.1 | 0.29 | 11 | 0.6 |
| `hubs` | old | 0.9 | 209/358 | 198/294 | 978 | 9.4 | 1.3 | 12 | 0.6 |
| | new | 0.9 | 216/367 | 205/324 | 929 | 8.6 | 1.5 | 11 | 0.8 |
| `chains` | old | 0.9 | 196/346 | 265/451 | 708 | 14 | 1.4 | 14 | 1.8 |
| | new | 0.91 | 204/333 | 223/374 | 860 | 11 | 1.3 | 11 | 2.1 |
| `islands` | old | 0.9 | 207/365 | 195/340 | 990 | 10 | 1.6 | 13 | 1.4 |
| | new | 0.9 | 226/400 | 232/417 | 815 | 9.5 | 1.7 | 11 | 2.0 |

- Five shapes answer 11 to 32% more queries. `beam` and `hops` acknowledge much sooner.
- **`scatter` and `beam` answer 18 and 20% fewer, on a quiet host,** with more CPU for each query. The cause was not traced.
- `islands` and `hubs` answer 18 and 5% fewer, but with less CPU for each, so the host may explain that.
- Query nodes hold more memory in every shape.

`late`, `rerun`, `wide` and the other shapes were not run. The only cold bursts were those of `search` against 0.10.0.

# What the fixes since 0.4.0 cost, run by run

The question was whether every shape keeps 1.5M nodes/s, and a query p99 under 5 s warm and cold. [docs/performance.md](../docs/reference/performance.md) has the method and the medians.
No run failed, had a retry or was repeated, and none is left out.

- **Queries: met** in all fifteen shapes. The worst p99 for rare kinds was 0.42 s warm (`relay`) and 0.84 s cold (`shuffle`), and for all events 1.4 s cold (`sleepers`).
- **The rate: missed** in `relay` (1.16 to 1.23M), `hops` (1.20M) and two of three runs of `shuffle` (1.33M, 1.46M). 0.4.0 kept it in every run of `relay` and `shuffle`, and was not run in `hops`.
  Eleven shapes kept it, and `trickle` offers only 16,000 nodes/s.
- **Acknowledgements miss their p99 of 0.3 s in every shape.** In `search` it went from 0.30 to 0.60 s. Where the rate held it was 0.40 to 0.83 s, and elsewhere 1.3 to 5.8 s, which a longer run would raise.
- Store writes rose by 69 to 77%. Requests cost 48% more in `search`, and about the same in `shuffle`, where reads dominate. Loads took 18 to 29% longer.
- The likely causes are the record of a log's end, and the confirming of a parent in another partition. In `relay` and `hops` a batch waits for one that was due 250 ms before, and the median acknowledgement in `search` is now 0.36 s.
  No run separated one fix's cost from another's.
- Not measured: warm queries for all events, cold ones in `search`, `shuffle` and `relay`, keyed trees, long runs, several machines, and commits after `e9675f5`.

The lines are those of `compare-releases` with seed 7, in the order of the runs, cut after the count of warnings. The warnings that it named were "a call to another node failed" and "request failed",
and each failed request that it showed had got "the node is starting".

## Three shapes against 0.4.0

0.4.0 (`3335716`), run 1:

    search rc0 60s load 15.4+7.08s us 0.451 st 0.495 | q 10.0/67.5 qps 14862 reply 283456 rate 1.50M ack 156/298 retry 0 lag 4.29/10.7/12.1/13.3 mlag 6.29 us 0.214 st 0.512 get/s 1385 puts 2243 $/h 3.58 cores 5.0/9.2/0.3 mem 1.2 | rare 240/325 rd 1632 ack 314 | warn 13
    shuffle rc0 68s load 19.1+9.10s us 2.03 st 1.24 | q 21.9/223 qps 3977 reply 496608 rate 1.50M ack 171/325 retry 0 lag 4.29/10.8/12.9/21.1 mlag 4.29 us 0.656 st 0.975 get/s 13460 puts 2490 $/h 21.1 cores 8.0/7.3/0.9 mem 2.2 | rare 781/952 rd 4702 ack 368 | warn 14
    relay rc0 63s load 18.2+6.58s us 1.97 st 1.04 | q 16.5/628 qps 2092 reply 223689 rate 1.50M ack 163/325 retry 0 lag 4.35/10.9/17.3/23.9 mlag 6.51 us 0.553 st 0.815 get/s 20515 puts 2358 $/h 31.2 cores 7.2/7.2/0.8 mem 2.2 | rare 552/616 rd 5002 ack 330 | warn 0

`a8e5720`, run 1:

    search rc0 68s load 20.9+7.09s us 0.409 st 0.485 | q 9.80/61.8 qps 15589 reply 233644 rate 1.50M ack 357/611 retry 0 lag 4.54/11.0/13.2/14.4 mlag 6.75 us 0.206 st 0.501 get/s 1703 puts 3988 $/h 5.22 cores 5.1/8.1/0.3 mem 1.5 | rare 242/308 rd 1670 ack 585 | warn 18
    shuffle rc0 76s load 24.5+9.63s us 1.72 st 1.07 | q 17.6/226 qps 4359 reply 528994 rate 1.46M ack 652/1298 retry 0 lag 4.28/12.8/19.6/26.4 mlag 6.42 us 0.762 st 0.900 get/s 13563 puts 4201 $/h 22.5 cores 8.0/7.3/1.0 mem 2.7 | rare 774/840 rd 6015 ack 773 | warn 0
    relay rc0 71s load 22.4+8.11s us 2.66 st 1.15 | q 12.0/411 qps 3282 reply 226119 rate 1.17M ack 2996/5678 retry 0 lag 6.43/12.9/19.4/23.7 mlag 7.30 us 0.690 st 0.895 get/s 19530 puts 3951 $/h 30.9 cores 6.1/8.1/0.7 mem 2.5 | rare 501/572 rd 5463 ack 1937 | warn 16

0.4.0, run 2:

    search rc0 62s load 16.3+7.58s us 0.378 st 0.498 | q 7.73/56.7 qps 19259 reply 213003 rate 1.50M ack 152/293 retry 0 lag 4.32/10.7/12.5/13.7 mlag 5.83 us 0.219 st 0.509 get/s 1348 puts 2199 $/h 3.49 cores 4.5/9.3/0.3 mem 1.1 | rare 257/392 rd 1640 ack 254 | warn 0
    shuffle rc0 70s load 21.1+8.65s us 1.72 st 1.13 | q 18.8/214 qps 4285 reply 517939 rate 1.50M ack 169/317 retry 0 lag 4.38/10.9/15.3/21.0 mlag 4.38 us 0.561 st 0.932 get/s 14053 puts 2496 $/h 22.0 cores 7.6/7.5/0.8 mem 2.5 | rare 745/838 rd 5792 ack 344 | warn 15
    relay rc0 62s load 17.0+7.07s us 2.13 st 1.06 | q 12.1/626 qps 2180 reply 219451 rate 1.50M ack 152/287 retry 0 lag 4.33/10.8/15.5/22.0 mlag 5.17 us 0.515 st 0.822 get/s 22019 puts 2378 $/h 33.4 cores 6.4/7.6/0.7 mem 2.3 | rare 500/552 rd 5076 ack 274 | warn 0

`a8e5720`, run 2:

    search rc0 68s load 20.3+7.09s us 0.372 st 0.487 | q 10.2/66.7 qps 14814 reply 243775 rate 1.50M ack 358/589 retry 0 lag 4.34/10.9/12.3/11.7 mlag 6.30 us 0.264 st 0.503 get/s 1787 puts 3965 $/h 5.31 cores 5.5/8.2/0.4 mem 1.5 | rare 254/407 rd 1612 ack 610 | warn 0
    shuffle rc0 75s load 24.4+9.13s us 1.76 st 1.11 | q 22.2/227 qps 3981 reply 519072 rate 1.50M ack 470/829 retry 0 lag 4.26/13.1/17.5/26.5 mlag 6.46 us 0.722 st 0.914 get/s 13256 puts 4220 $/h 22.0 cores 8.7/7.3/1.0 mem 2.5 | rare 687/783 rd 5835 ack 890 | warn 18
    relay rc0 71s load 23.8+6.59s us 1.97 st 1.01 | q 13.4/378 qps 3159 reply 224164 rate 1.16M ack 3094/5823 retry 0 lag 4.38/11.0/17.6/24.1 mlag 7.04 us 0.778 st 0.840 get/s 19103 puts 4032 $/h 30.3 cores 6.0/7.9/0.8 mem 2.3 | rare 512/559 rd 4822 ack 1678 | warn 2

0.4.0, run 3:

    search rc0 62s load 16.2+7.58s us 0.402 st 0.495 | q 8.49/64.7 qps 16963 reply 227849 rate 1.50M ack 154/300 retry 0 lag 4.30/10.7/12.1/11.3 mlag 6.38 us 0.191 st 0.509 get/s 1433 puts 2236 $/h 3.63 cores 4.5/9.1/0.3 mem 1.1 | rare 232/342 rd 1723 ack 287 | warn 0
    shuffle rc0 69s load 20.7+9.12s us 2.17 st 1.16 | q 19.3/223 qps 4231 reply 511354 rate 1.50M ack 170/322 retry 0 lag 4.29/8.56/14.6/23.2 mlag 4.29 us 0.753 st 0.938 get/s 13613 puts 2483 $/h 21.3 cores 7.7/7.6/1.0 mem 2.3 | rare 663/734 rd 5446 ack 325 | warn 18
    relay rc0 66s load 18.9+8.10s us 2.02 st 1.10 | q 18.1/484 qps 2150 reply 214712 rate 1.50M ack 163/326 retry 0 lag 4.35/10.8/17.3/21.7 mlag 5.24 us 0.586 st 0.839 get/s 24621 puts 2367 $/h 37.1 cores 7.2/7.9/0.8 mem 2.8 | rare 616/708 rd 5280 ack 268 | warn 2

`a8e5720`, run 3:

    search rc0 69s load 22.0+6.58s us 0.460 st 0.488 | q 8.33/57.7 qps 17815 reply 224407 rate 1.50M ack 349/599 retry 0 lag 6.43/10.7/12.6/13.7 mlag 6.50 us 0.202 st 0.495 get/s 1833 puts 3934 $/h 5.37 cores 5.1/8.6/0.3 mem 1.3 | rare 234/336 rd 1684 ack 563 | warn 0
    shuffle rc0 82s load 25.0+15.2s us 2.09 st 1.21 | q 21/244 qps 4048 reply 543844 rate 1.33M ack 1586/2827 retry 0 lag 4.42/9.44/18.1/25.0 mlag 5.30 us 0.692 st 0.961 get/s 12394 puts 4153 $/h 20.7 cores 7.9/6.8/0.8 mem 2.6 | rare 705/782 rd 8128 ack 903 | warn 0
    relay rc0 72s load 21.2+10.1s us 1.79 st 0.997 | q 9.97/415 qps 3430 reply 228820 rate 1.23M ack 2744/4918 retry 0 lag 4.47/8.89/17.5/24.3 mlag 6.07 us 0.627 st 0.760 get/s 20182 puts 4143 $/h 32.0 cores 5.8/8.0/0.7 mem 2.4 | rare 531/578 rd 5275 ack 1717 | warn 15

## The other twelve shapes, once each: `e9675f5`

    scatter rc0 81s load 22.4+10.1s us 2.21 st 1.02 | q 6.58/135 qps 7540 reply 222164 rate 1.50M ack 208/430 retry 0 lag 3.48/10.1/11.6/20.1 mlag 6.01 us 0.108 st 0.772 get/s 10190 puts 4103 $/h 17.6 cores 6.6/8.3/0.1 mem 2.2 | rare 501/566 rd 5104 ack 369 | all 1128/1279 rd 10400 ack 418 | warn 0
    islands rc0 73s load 12.7+11.6s us 1.82 st 1.11 | q 9.37/66.4 qps 15706 reply 199235 rate 1.50M ack 362/607 retry 0 lag 6.49/10.7/11.9/13.6 mlag 6.37 us 0.304 st 0.726 get/s 1880 puts 3993 $/h 5.47 cores 5.1/9.2/0.4 mem 2.3 | rare 357/425 rd 3873 ack 620 | all 1006/1229 rd 7816 ack 628 | warn 15
    rerun rc0 76s load 16.4+9.64s us 1.45 st 0.767 | q 8.85/185 qps 5353 reply 162459 rate 1.50M ack 212/456 retry 0 lag 6.46/10.7/14.4/11.8 mlag 5.51 us 1.11 st 0.749 get/s 16527 puts 4626 $/h 27.0 cores 5.0/8.2/1.5 mem 2.1 | rare 249/343 rd 1680 ack 401 | all 548/674 rd 3129 ack 440 | warn 13
    sleepers rc0 87s load 28.9+8.62s us 1.54 st 0.978 | q 10.8/65.2 qps 14099 reply 228304 rate 1.50M ack 350/579 retry 0 lag 6.38/12.8/12.0/11.2 mlag 6.38 us 0.162 st 0.706 get/s 2010 puts 4072 $/h 5.73 cores 5.2/7.8/0.2 mem 2.1 | rare 462/504 rd 5728 ack 654 | all 1212/1392 rd 11176 ack 622 | warn 0
    comb rc0 84s load 28.8+7.59s us 0.367 st 0.446 | q 8.38/53.4 qps 18012 reply 255946 rate 1.50M ack 356/603 retry 0 lag 6.33/12.8/10.0/11.4 mlag 6.33 us 0.108 st 0.478 get/s 1373 puts 3975 $/h 4.73 cores 5.2/7.8/0.1 mem 1.5 | rare 239/313 rd 1421 ack 620 | all 481/623 rd 2732 ack 573 | warn 0
    old-forks rc0 81s load 24.2+7.08s us 0.136 st 0.450 | q 7.59/60.6 qps 18856 reply 158489 rate 1.50M ack 349/580 retry 0 lag 6.44/10.7/12.9/11.5 mlag 6.44 us 0.211 st 0.482 get/s 3126 puts 4126 $/h 7.38 cores 5.0/8.9/0.3 mem 1.4 | rare 264/298 rd 850 ack 559 | all 439/486 rd 1596 ack 648 | warn 16
    chains rc0 63s load 4.65+8.61s us 1.23 st 0.828 | q 6.81/49.0 qps 22004 reply 144736 rate 1.50M ack 201/400 retry 0 lag 4.31/11.6/11.7/13.9 mlag 7.12 us 0.257 st 0.620 get/s 1137 puts 3849 $/h 4.34 cores 4.2/9.6/0.3 mem 1.5 | rare 307/370 rd 2828 ack 372 | all 868/1092 rd 6577 ack 430 | warn 18
    hops rc0 70s load 11.9+8.13s us 1.28 st 0.835 | q 6.57/62.3 qps 20576 reply 145426 rate 1.20M ack 2742/5176 retry 0 lag 4.22/10.8/17.5/19.7 mlag 8.71 us 1.23 st 0.706 get/s 3211 puts 4171 $/h 7.53 cores 3.7/9.6/1.3 mem 2.1 | rare 347/405 rd 4084 ack 1638 | all 1114/1252 rd 8236 ack 1708 | warn 15
    backtracking rc0 59s load 4.26+7.09s us 0.342 st 0.461 | q 7.32/59.6 qps 19449 reply 247642 rate 1.50M ack 202/407 retry 0 lag 4.28/10.1/12.2/13.1 mlag 6.31 us 0.410 st 0.478 get/s 1775 puts 3985 $/h 5.32 cores 4.3/9.5/0.6 mem 1.2 | rare 294/409 rd 2396 ack 448 | all 642/790 rd 4921 ack 343 | warn 18
    wide rc0 67s load 10.9+7.09s us 0.114 st 0.427 | q 3.77/57.9 qps 23691 reply 173341 rate 1.50M ack 271/490 retry 0 lag 4.40/10.8/10.1/12.0 mlag 5.96 us 0.233 st 0.462 get/s 3656 puts 4054 $/h 8.11 cores 5.3/8.5/0.3 mem 1.5 | rare 317/377 rd 282 ack 512 | all 602/690 rd 535 ack 468 | warn 19
    hubs rc0 84s load 28.3+7.59s us 0.586 st 0.400 | q 9.02/58.2 qps 16633 reply 240459 rate 1.50M ack 354/584 retry 0 lag 4.34/10.7/8.92/11.4 mlag 6.46 us 0.188 st 0.407 get/s 1756 puts 4144 $/h 5.42 cores 5.8/8.2/0.3 mem 1.6 | rare 233/349 rd 1604 ack 595 | all 524/626 rd 3468 ack 579 | warn 15
    trickle rc0 72s load 12.5+11.1s us 2.13 st 1.28 | q 6.07/43.2 qps 25095 reply 183587 rate 16002 ack 198/405 retry 0 lag 4.67/7.89/14.4/18.7 mlag 10.7 us 12.5 st 1.28 get/s 1664 puts 3666 $/h 4.95 cores 2.5/10.8/0.2 mem 1.7 | rare 322/404 rd 4987 ack 426 | all 822/950 rd 9198 ack 361 | warn 15

## 0.5.0 against `ce60f03`, the engine of 0.5.1

Three alternating runs of `compare-releases target/release/rootline 7 search relay`. The later build's machine waited longer for its host in two of the three.

| | 0.5.0 | `ce60f03` |
|---|---|---|
| `search`, million nodes/s | 1.50, 1.50, 1.50 | 1.50, 1.50, 1.50 |
| its acknowledgement p99, ms | 622, 646, 581 | 486, 500, 493 |
| its store writes | 3,961, 3,975, 3,952 | 5,979, 5,910, 5,940 |
| `relay`, million nodes/s | 1.21, 1.24, 1.16 | 1.12, 1.07, 1.08 |
| its query p99, ms | 536, 397, 402 | 412, 400, 386 |

## Small machines

`on_small_machines` of `tests/repro/rig_bench.py` with `SECONDS = 150`, on 32 otherwise idle cores: three alternating runs of release builds. Every answer was right, and no run had a retry.

| | 0.4.0 | 0.5.1 |
|---|---|---|
| `shuffle`, million nodes/s of 1 | 1.00, 1.00, 1.00 | 1.00, 1.00, **0.96** |
| its acknowledgement p99, ms | 307, 1,187, 296 | 511, 519, **6,744** |
| its query p99, ms | 451, 581, 374 | 421, 426, 510 |
| its pack lag in the first and last quarter, s | 34 to 105, 32 to 96, 33 to 79 | 34 to 114, 34 to 93, 34 to 107 |
| `scatter`, million nodes/s of 1 | 1.00, 1.00, 1.00 | 1.00, 1.00, 1.00 |
| its acknowledgement p99, ms | 291, 290, 287 | 410, 412, 402 |
| its query p99, ms | 231, 250, 239 | 266, 234, 258 |
| its pack lag in the first and last quarter, s | 24 to 130, 23 to 123, 23 to 114 | 24 to 120, 24 to 111, 24 to 123 |

So the levels fall behind on one machine too, and as fast as with 0.4.0. The retries of `scatter` did not show in either release, but these runs are a quarter as long as the scripts'.

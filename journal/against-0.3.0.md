# The new write path against 0.3.0, run by run

The aim was that no shape's query p99 be worse than with 0.3.0. [docs/performance.md](../docs/reference/performance.md) has the method, and the medians of the last comparison. No run failed, and none was repeated.

## The first comparison: 801829c

- **Met** in `shuffle` and `islands`, and level in `search`. **Missed** in `scatter`: its cold p99 is 14% worse, and its warm p99 3%.
- Acknowledgements in `shuffle` are 22% slower at the p99, probably because the owners now merge.
- The levels' lag has doubled in `search` and `islands`. That was expected, since a log waits for 32 MiB before its one merge.
- In `scatter` with seed 4103 the levels had not caught up when the measurement began, and replies were 2.5 times as large.
- `rerun`, `sleepers` and `hubs` were not timed.

The lines are those of `compare-releases`, in the order of the runs.

0.3.0, seed 4101:

    search rc0 59s load 14.8+6.06s us 0.663 st 0.502 | q 9.57/75.8 qps 14481 reply 236020 rate 1.50M ack 150/298 retry 0 lag 4.46/6.27/6.58/7.09 mlag 4.00 us 1.37 st 0.483 get/s 1478 puts 2215 $/h 3.70 cores 5.4/8.4/1.9 mem 1.3 | rare 365/392 rd 1560 ack 312
    shuffle rc0 79s load 22.9+16.2s us 4.31 st 1.92 | q 32.0/288 qps 3190 reply 481041 rate 1.50M ack 173/350 retry 0 lag 4.49/8.07/12.6/19.5 mlag 3.49 us 2.58 st 1.23 get/s 10683 puts 2176 $/h 17.0 cores 10.2/6.0/3.6 mem 2.0 | rare 1185/1321 rd 3910 ack 402
    scatter rc0 63s load 20.4+4.05s us 3.91 st 1.83 | q 6.49/140 qps 7512 reply 164214 rate 1.49M ack 148/295 retry 0 lag 4.41/5.25/8.44/14.8 mlag 4.41 us 1.13 st 1.05 get/s 9644 puts 2165 $/h 15.4 cores 8.0/7.3/1.6 mem 1.9 | rare 514/562 rd 3398 ack 282
    islands rc0 66s load 13.7+14.2s us 3.59 st 1.75 | q 8.36/81.6 qps 14926 reply 189096 rate 1.50M ack 148/294 retry 0 lag 4.33/6.03/5.53/7.18 mlag 4.33 us 1.62 st 0.994 get/s 2801 puts 2292 $/h 5.67 cores 5.1/8.6/2.3 mem 1.4 | rare 354/497 rd 3618 ack 284

801829c, seed 4101:

    search rc0 66s load 16.0+11.6s us 0.402 st 0.501 | q 8.69/67.6 qps 16484 reply 234841 rate 1.50M ack 154/312 retry 0 lag 4.29/10.8/10.6/12.8 mlag 6.44 us 0.263 st 0.488 get/s 1328 puts 2254 $/h 3.51 cores 6.3/8.8/0.4 mem 1.2 | rare 227/338 rd 1509 ack 377
    shuffle rc0 86s load 20.9+24.8s us 3.83 st 1.89 | q 29.2/273 qps 3508 reply 487223 rate 1.50M ack 183/441 retry 0 lag 4.37/10.8/17.4/25.9 mlag 6.52 us 0.329 st 1.21 get/s 11468 puts 2392 $/h 18.2 cores 12.2/6.6/0.5 mem 2.3 | rare 744/796 rd 3827 ack 299
    scatter rc0 73s load 18.2+16.2s us 3.41 st 1.77 | q 6.26/139 qps 7585 reply 165811 rate 1.50M ack 149/296 retry 0 lag 4.38/8.66/11.2/15.2 mlag 5.66 us 0.131 st 1.03 get/s 9620 puts 2385 $/h 15.5 cores 8.9/7.3/0.2 mem 2.1 | rare 514/590 rd 3362 ack 264
    islands rc0 66s load 11.0+17.2s us 2.66 st 1.66 | q 9.64/75.3 qps 14630 reply 188479 rate 1.50M ack 150/293 retry 0 lag 4.33/8.65/10.7/17.1 mlag 6.50 us 0.518 st 0.930 get/s 1887 puts 2229 $/h 4.29 cores 6.2/8.8/0.7 mem 1.4 | rare 377/413 rd 3433 ack 326

0.3.0, seed 4102:

    search rc0 70s load 17.3+15.2s us 0.653 st 0.501 | q 9.70/70.2 qps 14936 reply 220830 rate 1.50M ack 149/286 retry 0 lag 4.30/5.96/6.15/6.55 mlag 2.88 us 1.32 st 0.477 get/s 1325 puts 2201 $/h 3.48 cores 5.2/7.8/1.9 mem 1.0 | rare 237/341 rd 1608 ack 302
    shuffle rc0 78s load 24.7+13.6s us 5.01 st 1.94 | q 31.4/317 qps 3154 reply 485397 rate 1.50M ack 174/343 retry 0 lag 4.55/7.75/14.3/16.4 mlag 4.55 us 2.70 st 1.29 get/s 10234 puts 2198 $/h 16.3 cores 9.8/5.8/3.8 mem 2.0 | rare 873/1052 rd 3972 ack 347
    scatter rc0 72s load 19.4+14.2s us 3.77 st 1.82 | q 6.71/141 qps 7444 reply 163884 rate 1.50M ack 148/298 retry 0 lag 4.37/4.67/7.46/15.6 mlag 4.34 us 1.05 st 1.04 get/s 9759 puts 2157 $/h 15.6 cores 7.9/7.4/1.5 mem 1.9 | rare 489/552 rd 3623 ack 269
    islands rc0 67s load 12.6+16.7s us 3.11 st 1.73 | q 8.11/80.2 qps 15539 reply 184468 rate 1.50M ack 148/293 retry 0 lag 4.41/4.81/6.21/8.60 mlag 2.99 us 1.57 st 0.982 get/s 2570 puts 2351 $/h 5.40 cores 5.2/8.9/2.2 mem 1.7 | rare 361/536 rd 3386 ack 270

801829c, seed 4102:

    search rc0 68s load 16.2+14.1s us 0.422 st 0.499 | q 9.82/64.0 qps 15542 reply 224440 rate 1.50M ack 152/308 retry 0 lag 4.31/10.7/10.4/16.9 mlag 6.23 us 0.192 st 0.480 get/s 914 puts 2216 $/h 2.88 cores 6.5/8.5/0.3 mem 1.2 | rare 226/349 rd 1556 ack 303
    shuffle rc0 77s load 20.6+16.7s us 4.26 st 1.94 | q 30.7/282 qps 3325 reply 480483 rate 1.50M ack 189/417 retry 0 lag 4.40/10.5/17.0/25.5 mlag 6.20 us 0.614 st 1.24 get/s 10884 puts 2447 $/h 17.4 cores 12.1/6.1/0.9 mem 2.2 | rare 758/813 rd 3448 ack 332
    scatter rc0 73s load 17.5+16.7s us 3.21 st 1.77 | q 9.75/146 qps 6673 reply 163512 rate 1.50M ack 151/292 retry 0 lag 4.37/9.19/15.7/17.9 mlag 6.73 us 0.0989 st 1.03 get/s 8883 puts 2415 $/h 14.5 cores 9.2/6.9/0.1 mem 2.1 | rare 578/631 rd 3552 ack 294
    islands rc0 66s load 12.2+16.2s us 2.75 st 1.67 | q 9.68/72.8 qps 14706 reply 183462 rate 1.50M ack 152/301 retry 0 lag 4.44/9.25/11.4/13.5 mlag 6.57 us 0.340 st 0.912 get/s 1939 puts 2233 $/h 4.38 cores 6.3/8.7/0.5 mem 1.4 | rare 365/422 rd 3498 ack 349

0.3.0, seed 4103:

    search rc0 69s load 16.3+15.2s us 0.604 st 0.504 | q 7.70/63.5 qps 18570 reply 221278 rate 1.50M ack 150/302 retry 0 lag 4.33/5.92/5.27/6.42 mlag 2.98 us 1.26 st 0.482 get/s 1447 puts 2229 $/h 3.67 cores 5.2/8.8/1.8 mem 1.1 | rare 250/338 rd 1524 ack 285
    shuffle rc0 78s load 22.6+16.2s us 4.03 st 1.91 | q 36.1/285 qps 3135 reply 477852 rate 1.50M ack 170/324 retry 0 lag 4.38/8.72/14.4/17.6 mlag 3.27 us 2.57 st 1.27 get/s 10777 puts 2191 $/h 17.1 cores 9.8/5.9/3.6 mem 2.0 | rare 794/862 rd 3872 ack 325
    scatter rc0 73s load 20.3+14.2s us 4.09 st 1.83 | q 6.73/140 qps 7412 reply 167563 rate 1.50M ack 147/286 retry 0 lag 4.39/4.60/7.32/13.8 mlag 2.82 us 1.13 st 1.05 get/s 9695 puts 2169 $/h 15.5 cores 8.0/7.4/1.6 mem 1.9 | rare 489/537 rd 3558 ack 263
    islands rc0 66s load 12.7+15.2s us 3.41 st 1.74 | q 10.2/94.1 qps 12421 reply 181543 rate 1.50M ack 151/291 retry 0 lag 4.36/5.20/8.84/7.58 mlag 3.10 us 1.73 st 0.978 get/s 2495 puts 2287 $/h 5.23 cores 5.3/7.8/2.4 mem 1.4 | rare 379/436 rd 3429 ack 301

801829c, seed 4103:

    search rc0 67s load 16.1+13.1s us 0.444 st 0.506 | q 11.5/65.7 qps 13464 reply 230823 rate 1.50M ack 154/298 retry 0 lag 4.39/10.8/10.6/17.1 mlag 6.24 us 0.277 st 0.483 get/s 894 puts 2157 $/h 2.82 cores 6.5/7.7/0.4 mem 1.2 | rare 241/365 rd 1498 ack 275
    shuffle rc0 71s load 20.1+11.6s us 3.69 st 1.92 | q 24.9/245 qps 3756 reply 481866 rate 1.50M ack 174/419 retry 0 lag 4.36/10.8/13.0/21.5 mlag 4.66 us 0.808 st 1.24 get/s 12705 puts 2470 $/h 20.0 cores 11.4/6.5/1.1 mem 2.3 | rare 648/736 rd 3844 ack 318
    scatter rc0 82s load 17.6+25.2s us 3.11 st 1.51 | q 11.8/144 qps 6428 reply 413030 rate 1.50M ack 149/292 retry 0 lag 25.4/10.8/13.8/20.2 mlag 6.57 us 0.381 st 1.03 get/s 9237 puts 2390 $/h 15.0 cores 8.5/7.0/0.5 mem 2.1 | rare 505/665 rd 3603 ack 318
    islands rc0 67s load 11.7+17.2s us 2.68 st 1.66 | q 8.65/72.2 qps 15809 reply 183325 rate 1.51M ack 151/292 retry 0 lag 4.45/10.9/15.1/13.7 mlag 6.56 us 0.133 st 0.896 get/s 1962 puts 2159 $/h 4.35 cores 6.3/9.1/0.2 mem 1.4 | rare 383/431 rd 3385 ack 267

## The second comparison: b1c6f34

The method is the same, with new seeds. Both sides had 120 s for a shape in place of 85, and these four shapes did not need it.

- Every median warm p99 is better: by 26% in `search`, 20% in `shuffle`, 10% in `islands` and 4% in `scatter`, where the ranges overlap.
- The cold p99 is 39% better in `shuffle`, 6% better in `scatter` and level in `search`. **Missed** in `islands`: it is 4% worse, 457 ms (448–483) against 438 (417–472).
  Three runs cannot tell either that or the gain in `scatter` from noise.
- Five of the 24 pairs are worse, in ms: cold in `islands` with seeds 5202 (483 against 438) and 5203 (448, 417), cold in `scatter` with 5202 (574, 562),
  cold in `search` with 5201 (342, 340), and warm in `scatter` with 5201 (142, 140).
- Outside `search`, a cold burst takes 42 to 46% more store reads, and replies are 7 to 35% larger. The cause was not traced.
- Ingest nodes now take 10 to 21% less CPU than with 0.3.0, although they merge. In the first comparison they took 11 to 25% more.
- Acknowledgements are 20% faster at the p99 in `shuffle`, and 1 to 4% slower in the others.
- The levels' lag is still 1.5 to 2 times that of 0.3.0 in `search` and `islands`.
- The host was noisier in some runs. The CPUs waited for it 68, 30 and 32 s in all with 0.3.0, and 100, 72 and 10 s with b1c6f34, whose best figures are mostly from that last run.

The lines keep only the count of warnings. On both sides these were failed calls between nodes, and each one shown was a 503 from a node that was starting.

0.3.0, seed 5201:

    search rc0 68s load 15.1+15.6s us 0.727 st 0.530 | q 9.03/84.4 qps 14216 reply 217824 rate 1.50M ack 152/297 retry 0 lag 4.32/5.99/5.11/7.44 mlag 3.17 us 1.39 st 0.492 get/s 1459 puts 2227 $/h 3.69 cores 5.4/7.7/2.0 mem 1.1 | rare 242/340 rd 1502 ack 356 | warn 2
    shuffle rc0 80s load 24.3+15.2s us 4.93 st 1.96 | q 44.0/351 qps 2665 reply 489885 rate 1.50M ack 189/565 retry 0 lag 4.47/8.42/13.4/21.2 mlag 3.57 us 2.72 st 1.25 get/s 9223 puts 2146 $/h 14.8 cores 10.6/5.5/3.8 mem 2.1 | rare 1164/1260 rd 4043 ack 376 | warn 0
    scatter rc0 64s load 21.9+4.05s us 3.81 st 1.81 | q 6.95/140 qps 7394 reply 164459 rate 1.50M ack 149/289 retry 0 lag 4.37/5.27/7.73/15.9 mlag 4.37 us 1.08 st 1.04 get/s 9391 puts 2131 $/h 15.0 cores 8.0/7.1/1.5 mem 1.9 | rare 562/609 rd 3428 ack 259 | warn 16
    islands rc0 65s load 12.8+14.1s us 3.46 st 1.74 | q 8.28/79.6 qps 15214 reply 182297 rate 1.50M ack 149/291 retry 0 lag 4.37/5.54/6.78/9.23 mlag 2.97 us 1.62 st 0.962 get/s 2581 puts 2256 $/h 5.33 cores 5.2/8.6/2.3 mem 1.5 | rare 420/472 rd 3346 ack 297 | warn 2

b1c6f34, seed 5201:

    search rc0 62s load 16.4+7.57s us 0.484 st 0.501 | q 7.05/57.8 qps 20147 reply 232774 rate 1.50M ack 151/291 retry 0 lag 4.22/10.6/12.8/10.8 mlag 6.28 us 0.161 st 0.506 get/s 1491 puts 2252 $/h 3.73 cores 4.5/9.8/0.2 mem 1.1 | rare 222/342 rd 1632 ack 281 | warn 17
    shuffle rc0 69s load 20.5+9.10s us 2.17 st 1.25 | q 18.3/225 qps 4356 reply 502099 rate 1.50M ack 170/332 retry 0 lag 4.34/10.8/15.3/21.9 mlag 4.35 us 0.730 st 0.976 get/s 13618 puts 2500 $/h 21.4 cores 8.0/8.2/1.0 mem 2.2 | rare 598/660 rd 4704 ack 301 | warn 0
    scatter rc0 69s load 18.3+11.6s us 1.75 st 1.01 | q 9.82/142 qps 6779 reply 232380 rate 1.50M ack 156/322 retry 0 lag 4.35/6.45/11.6/16.0 mlag 5.96 us 0.103 st 0.767 get/s 9034 puts 2428 $/h 14.7 cores 6.4/7.6/0.1 mem 2.0 | rare 534/585 rd 5188 ack 311 | warn 0
    islands rc0 60s load 11.9+9.60s us 1.52 st 0.939 | q 11.6/73.7 qps 12987 reply 233324 rate 1.50M ack 153/288 retry 0 lag 4.29/12.7/14.8/13.7 mlag 6.28 us 0.346 st 0.683 get/s 1663 puts 2244 $/h 3.97 cores 4.6/8.7/0.5 mem 2.0 | rare 427/457 rd 5093 ack 306 | warn 0

0.3.0, seed 5202:

    search rc0 69s load 18.1+13.6s us 0.647 st 0.508 | q 9.97/78.0 qps 14069 reply 242697 rate 1.50M ack 151/297 retry 0 lag 4.35/5.13/6.17/7.22 mlag 3.00 us 1.35 st 0.480 get/s 1520 puts 2222 $/h 3.77 cores 5.4/8.0/1.9 mem 1.1 | rare 227/336 rd 1588 ack 320 | warn 15
    shuffle rc0 77s load 23.4+14.1s us 4.32 st 1.94 | q 26.6/282 qps 3548 reply 478982 rate 1.50M ack 175/369 retry 0 lag 4.37/7.86/11.8/20.0 mlag 4.37 us 2.59 st 1.24 get/s 10967 puts 2174 $/h 17.4 cores 9.9/6.2/3.6 mem 2.1 | rare 1024/1088 rd 3808 ack 395 | warn 0
    scatter rc0 73s load 19.6+15.2s us 3.63 st 1.82 | q 6.37/138 qps 7580 reply 167651 rate 1.50M ack 148/296 retry 0 lag 4.34/4.94/7.57/15.8 mlag 3.14 us 1.07 st 1.05 get/s 9751 puts 2153 $/h 15.6 cores 7.8/7.4/1.5 mem 1.9 | rare 526/562 rd 3545 ack 301 | warn 14
    islands rc0 67s load 13.9+14.6s us 3.50 st 1.74 | q 8.79/86.0 qps 14208 reply 183340 rate 1.50M ack 149/296 retry 0 lag 4.40/4.79/7.02/7.30 mlag 2.88 us 1.67 st 0.995 get/s 2744 puts 2275 $/h 5.58 cores 5.1/8.5/2.3 mem 1.4 | rare 397/438 rd 3486 ack 316 | warn 0

b1c6f34, seed 5202:

    search rc0 62s load 16.5+7.07s us 0.438 st 0.500 | q 9.16/61.4 qps 15823 reply 227151 rate 1.50M ack 154/300 retry 0 lag 4.24/10.6/12.5/10.6 mlag 6.27 us 0.161 st 0.505 get/s 1298 puts 2261 $/h 3.47 cores 4.6/9.2/0.2 mem 1.2 | rare 235/322 rd 1650 ack 283 | warn 0
    shuffle rc0 73s load 22.7+9.61s us 1.74 st 1.07 | q 26.9/261 qps 3413 reply 530207 rate 1.50M ack 182/348 retry 0 lag 4.41/11/12.6/20.9 mlag 4.31 us 0.680 st 0.899 get/s 11709 puts 2529 $/h 18.6 cores 8.7/7.2/0.9 mem 2.7 | rare 899/1044 rd 6028 ack 402 | warn 17
    scatter rc0 68s load 20.7+7.60s us 3.97 st 1.32 | q 7.70/134 qps 7465 reply 193347 rate 1.50M ack 151/301 retry 0 lag 4.29/8.59/11.6/20.2 mlag 6.47 us 0.116 st 0.876 get/s 10166 puts 2366 $/h 16.3 cores 6.3/8.2/0.2 mem 2.1 | rare 488/574 rd 4454 ack 336 | warn 16
    islands rc0 64s load 13.1+13.2s us 2.04 st 1.09 | q 10.2/71.3 qps 14413 reply 199148 rate 1.50M ack 154/304 retry 0 lag 4.24/8.49/12.2/13.5 mlag 5.91 us 0.237 st 0.723 get/s 1633 puts 2207 $/h 3.91 cores 4.8/9.4/0.3 mem 1.6 | rare 364/483 rd 3966 ack 308 | warn 14

0.3.0, seed 5203:

    search rc0 60s load 16.0+6.06s us 0.507 st 0.502 | q 9.20/71.6 qps 15440 reply 230510 rate 1.50M ack 151/297 retry 0 lag 4.38/5.60/5.58/6.17 mlag 2.97 us 1.35 st 0.487 get/s 1384 puts 2221 $/h 3.57 cores 5.6/8.5/1.9 mem 1.0 | rare 229/352 rd 1559 ack 318 | warn 19
    shuffle rc0 79s load 24.5+15.2s us 4.44 st 1.94 | q 27.7/271 qps 3422 reply 496521 rate 1.50M ack 173/413 retry 0 lag 4.41/8.57/12.3/17.1 mlag 3.52 us 2.61 st 1.28 get/s 11023 puts 2228 $/h 17.5 cores 10.0/6.2/3.7 mem 2.2 | rare 812/948 rd 3984 ack 325 | warn 14
    scatter rc0 73s load 19.4+15.2s us 3.57 st 1.81 | q 10.3/149 qps 6504 reply 170477 rate 1.50M ack 150/298 retry 0 lag 4.34/5.51/6.62/14.7 mlag 2.96 us 1.11 st 1.05 get/s 8738 puts 2158 $/h 14.1 cores 8.2/6.8/1.6 mem 1.9 | rare 574/641 rd 3558 ack 292 | warn 16
    islands rc0 68s load 13.8+16.2s us 3.50 st 1.74 | q 8.01/79.4 qps 15175 reply 184889 rate 1.50M ack 149/289 retry 0 lag 4.42/5.69/6.72/7.02 mlag 2.79 us 1.61 st 0.982 get/s 2799 puts 2301 $/h 5.67 cores 5.0/8.5/2.3 mem 1.4 | rare 338/417 rd 3200 ack 278 | warn 18

b1c6f34, seed 5203:

    search rc0 60s load 14.7+7.07s us 0.347 st 0.496 | q 6.72/55.7 qps 21412 reply 230479 rate 1.50M ack 153/304 retry 0 lag 4.26/10.7/12.6/13.7 mlag 6.03 us 0.230 st 0.515 get/s 1357 puts 2253 $/h 3.55 cores 4.2/10.2/0.3 mem 1.2 | rare 226/340 rd 1732 ack 307 | warn 12
    shuffle rc0 66s load 18.5+8.08s us 1.51 st 1.10 | q 13.0/195 qps 5124 reply 532815 rate 1.50M ack 163/310 retry 0 lag 4.22/12.7/19.3/23.7 mlag 4.63 us 0.683 st 0.947 get/s 15624 puts 2543 $/h 24.3 cores 7.2/8.7/0.9 mem 2.4 | rare 574/626 rd 5740 ack 354 | warn 0
    scatter rc0 63s load 16.7+7.60s us 2.49 st 1.19 | q 5.63/128 qps 8034 reply 226878 rate 1.50M ack 151/292 retry 0 lag 4.23/8.55/10.6/14.3 mlag 5.86 us 0.123 st 0.830 get/s 11183 puts 2363 $/h 17.8 cores 5.8/8.6/0.2 mem 2.0 | rare 489/535 rd 5824 ack 312 | warn 16
    islands rc0 61s load 10.9+11.1s us 2.16 st 1.29 | q 8.16/59.7 qps 18126 reply 193103 rate 1.50M ack 153/302 retry 0 lag 4.33/11.2/12.3/14.4 mlag 6.04 us 0.387 st 0.806 get/s 2253 puts 2273 $/h 4.83 cores 4.3/10.0/0.5 mem 1.9 | rare 357/448 rd 4754 ack 300 | warn 0

### `rerun` and `sleepers`: 8abe00f

These ran next, on another machine of the same kind. The build adds fixes to the balancing of partitions and to retries of store requests. `hubs` and `old-forks` were not timed.

- The median warm p99 is 25% better in `rerun` and 13% in `sleepers`. The cold p99 is level in `rerun` and 5% better in `sleepers`, with ranges that overlap.
- Two of the 12 pairs are worse, both cold: `sleepers` with seed 5303 (570 ms against 492) and `rerun` with 5301 (384, 383).
- In `sleepers` a cold burst takes 53% more store reads, replies are 27% larger, and the largest node's memory peaks at 2.1 GB against 1.2.
- In `rerun` requests cost 33% more an hour, for 35% more queries.

0.3.0, seed 5301:

    rerun rc0 57s load 8.69+9.10s us 2.20 st 0.856 | q 7.61/232 qps 4543 reply 131193 rate 1.50M ack 150/296 retry 0 lag 3.59/7.77/9.91/10.4 mlag 3.51 us 2.99 st 0.760 get/s 14014 puts 2235 $/h 21.8 cores 5.2/7.0/4.2 mem 2.0 | rare 266/383 rd 1537 ack 375 | warn 13
    sleepers rc0 85s load 30.5+14.6s us 4.09 st 1.73 | q 9.69/73.7 qps 14616 reply 243645 rate 1.50M ack 150/304 retry 0 lag 4.30/6.11/5.98/7.07 mlag 2.92 us 1.27 st 1.07 get/s 2334 puts 2257 $/h 4.97 cores 5.3/8.1/1.8 mem 1.2 | rare 467/530 rd 4072 ack 321 | warn 4

8abe00f, seed 5301:

    rerun rc0 63s load 9.16+14.1s us 1.40 st 0.752 | q 3.55/172 qps 6134 reply 167532 rate 1.50M ack 148/299 retry 0 lag 4.29/8.65/15.2/12.6 mlag 5.50 us 1.06 st 0.747 get/s 19331 puts 2800 $/h 29.8 cores 4.5/9.2/1.5 mem 2.0 | rare 249/384 rd 1678 ack 340 | warn 0
    sleepers rc0 79s load 30.0+10.6s us 1.73 st 0.965 | q 9.79/61.6 qps 16089 reply 310514 rate 1.50M ack 151/287 retry 0 lag 4.28/8.80/12.4/11.6 mlag 5.74 us 0.173 st 0.724 get/s 1747 puts 2396 $/h 4.21 cores 4.5/9.5/0.2 mem 2.1 | rare 443/502 rd 6442 ack 276 | warn 0

0.3.0, seed 5302:

    rerun rc0 57s load 9.04+8.59s us 1.59 st 0.849 | q 6.13/220 qps 4615 reply 137435 rate 1.50M ack 148/297 retry 0 lag 4.45/8.85/9.33/9.64 mlag 3.03 us 2.99 st 0.797 get/s 14702 puts 2281 $/h 22.8 cores 5.2/7.2/4.2 mem 2.3 | rare 303/368 rd 1532 ack 296 | warn 0
    sleepers rc0 81s load 27.8+14.6s us 3.35 st 1.71 | q 9.05/72.1 qps 15967 reply 236657 rate 1.50M ack 148/294 retry 0 lag 4.36/5.19/6.48/7.55 mlag 3.21 us 1.33 st 1.05 get/s 2287 puts 2280 $/h 4.92 cores 5.1/8.6/1.9 mem 1.3 | rare 453/528 rd 4203 ack 310 | warn 18

8abe00f, seed 5302:

    rerun rc0 65s load 9.43+15.7s us 1.55 st 0.742 | q 5.84/181 qps 5760 reply 167669 rate 1.50M ack 150/305 retry 0 lag 4.29/10.8/12.7/13.0 mlag 6.19 us 1.27 st 0.757 get/s 17917 puts 2867 $/h 27.8 cores 4.7/9.0/1.8 mem 1.9 | rare 253/317 rd 1580 ack 312 | warn 0
    sleepers rc0 80s load 31.5+9.11s us 3.05 st 1.09 | q 11.0/63.0 qps 14402 reply 273132 rate 1.50M ack 154/302 retry 0 lag 4.34/8.99/11.1/13.3 mlag 6.25 us 0.211 st 0.778 get/s 1715 puts 2359 $/h 4.14 cores 4.7/8.9/0.3 mem 2.3 | rare 417/473 rd 5424 ack 323 | warn 15

0.3.0, seed 5303:

    rerun rc0 63s load 9.65+14.2s us 2.49 st 0.830 | q 11.1/283 qps 3979 reply 147897 rate 1.50M ack 152/299 retry 0 lag 4.41/10.9/11.7/12.0 mlag 4.37 us 3.44 st 0.732 get/s 13097 puts 2224 $/h 20.4 cores 5.6/6.8/4.8 mem 1.9 | rare 271/394 rd 1662 ack 273 | warn 0
    sleepers rc0 82s load 28.3+14.6s us 3.93 st 1.74 | q 9.22/71.4 qps 15729 reply 234062 rate 1.50M ack 150/308 retry 0 lag 4.39/6.07/5.66/7.88 mlag 2.79 us 1.25 st 1.06 get/s 2336 puts 2283 $/h 4.99 cores 5.2/8.5/1.8 mem 1.2 | rare 423/492 rd 4204 ack 346 | warn 18

8abe00f, seed 5303:

    rerun rc0 65s load 9.79+15.7s us 2.11 st 0.788 | q 3.80/173 qps 6491 reply 157551 rate 1.50M ack 148/304 retry 0 lag 4.27/10.7/17.1/21.4 mlag 5.44 us 1.11 st 0.744 get/s 18725 puts 2860 $/h 29.0 cores 4.6/9.3/1.6 mem 1.8 | rare 279/379 rd 1650 ack 267 | warn 0
    sleepers rc0 76s load 26.1+11.1s us 1.48 st 0.954 | q 12.5/66.5 qps 12615 reply 300663 rate 1.50M ack 154/304 retry 0 lag 4.27/9.33/10.6/12.7 mlag 5.99 us 0.179 st 0.715 get/s 1711 puts 2391 $/h 4.17 cores 5.0/8.4/0.3 mem 2.1 | rare 506/570 rd 6693 ack 366 | warn 0

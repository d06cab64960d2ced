# The new write path against 0.3.0, run by run

The aim was that no shape's query p99 be worse than with 0.3.0. [docs/performance.md](../docs/performance.md) has the method and the medians. No run failed, and none was repeated.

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

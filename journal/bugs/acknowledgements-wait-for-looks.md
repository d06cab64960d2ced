# Acknowledgements waited for one look after another (partly open)

- **Found by** [the measurement of the fixes' cost](../cost-of-the-fixes.md).
- **Showed as** under 1.5M nodes/s in `relay`, `hops` and `shuffle`, and a median acknowledgement of 357 ms in `search`, where 0.4.0 took 155.
- **Cause.** About 50 ms are the record of the log's end, which is needed. The other 150 were the [looks at the parents' logs](lost-parent-from-the-cache.md). A peer answered a shared call only after its looks at every partition that any batch had named.
  Then the node looked at its own partitions. Each look first waited for the one before.
- **Fix.** The node's looks run beside its calls, a call names one partition, and a look starts beside the one before after 15 ms. Each still begins after its batch came, and ends before that is written.
  The time that batches have waited for parents also counts towards the commit interval, for up to half.
- **Cost.** In `search`, a third more reads and half as many writes again: $7.4 an hour, from $5.3. The shorter interval is $1.2 of that, and gains 25 ms.
- **Still open: `relay` and `hops`.** They need a mean under 250 ms for a look, the wait for a slot, the slot and the record. A batch with no look at all takes 200.
- **Rejected.** A look beside the write would fit, and would refuse the same appends. But the refused slot would continue its own log, so readers would take a child whose parent is lost.
  One read in place of a look's three would miss a gap behind a stray.
- **The wrong guess.** The simulation's ring had a mean of 208 ms, so the rate was expected to hold. Real nodes take about 280 a turn. Where the rest goes was not traced.
- **Tests.** `all_of_a_batchs_parents_are_confirmed_in_one_round`, `a_slow_look_at_one_partition_holds_up_no_parent_in_another`, `parents_in_other_partitions_add_little_to_an_acknowledgement`.
  The script `relayed_writers_miss_the_rate` is expected to fail.

## The runs

The lines are those of `compare-releases` with seed 7 on 32 cores, cut after the count of warnings. The two builds took turns. No run failed or was repeated, and none is left out.
The machine's host was busy in the second runs of `search` and `shuffle`. Both builds are 0.5.0 with this fix alone.

Without the shorter interval:

    relay rc0 73s load 21.4+10.6s us 2.44 st 1.01 | q 10.2/419 qps 3112 reply 225611 rate 1.28M ack 2432/4252 retry 0 lag 2.98/11.8/18.2/25.1 mlag 6.34 us 0.665 st 0.763 get/s 21473 puts 4131 $/h 33.8 cores 6.5/8.2/0.8 mem 2.4 | rare 453/558 rd 5324 ack 1316 | warn 15
    relay rc0 75s load 22.9+10.6s us 1.96 st 1.03 | q 12.6/454 qps 2880 reply 224302 rate 1.26M ack 2342/4501 retry 0 lag 2.86/11.6/18.3/25.0 mlag 6.50 us 0.674 st 0.769 get/s 17919 puts 4149 $/h 28.7 cores 6.5/7.5/0.8 mem 2.5 | rare 567/598 rd 4868 ack 1564 | warn 0
    relay rc0 75s load 23.8+10.1s us 1.91 st 1.02 | q 10.7/405 qps 3235 reply 226752 rate 1.22M ack 2307/4795 retry 0 lag 4.34/10.6/17.2/26.0 mlag 6.61 us 0.697 st 0.771 get/s 19964 puts 4119 $/h 31.6 cores 6.6/8.1/0.8 mem 2.4 | rare 499/548 rd 5228 ack 1931 | warn 4
    hops rc0 59s load 9.65+8.11s us 1.25 st 0.829 | q 7.54/69.1 qps 17994 reply 144550 rate 1.31M ack 1866/3826 retry 0 lag 2.82/9.35/15.8/18.0 mlag 7.42 us 1.15 st 0.760 get/s 3483 puts 4090 $/h 7.87 cores 4.1/9.3/1.4 mem 2.2 | rare 330/431 rd 4326 ack 1100 | warn 16
    hops rc0 60s load 11.6+7.63s us 1.39 st 0.832 | q 8.37/78.2 qps 15818 reply 146485 rate 1.30M ack 1962/3761 retry 0 lag 4.38/11.0/19.6/16.1 mlag 8.78 us 1.11 st 0.762 get/s 3371 puts 4126 $/h 7.74 cores 4.3/8.7/1.3 mem 2.1 | rare 363/416 rd 4372 ack 1276 | warn 13
    hops rc0 60s load 11.1+7.62s us 1.28 st 0.829 | q 6.70/62.3 qps 20446 reply 144839 rate 1.31M ack 2002/3692 retry 0 lag 4.36/13.1/17.6/19.9 mlag 8.71 us 1.10 st 0.775 get/s 3347 puts 4151 $/h 7.70 cores 3.8/9.5/1.3 mem 2.2 | rare 346/432 rd 4088 ack 1286 | warn 0
    search rc0 69s load 21.7+7.60s us 0.763 st 0.487 | q 10.4/66.9 qps 14251 reply 230124 rate 1.50M ack 278/509 retry 0 lag 4.39/10.8/11.9/11.1 mlag 6.41 us 0.252 st 0.503 get/s 2376 puts 3959 $/h 6.18 cores 5.9/8.1/0.3 mem 1.4 | rare 257/351 rd 1757 ack 533 | warn 15
    search rc0 68s load 20.5+6.58s us 0.413 st 0.486 | q 9.92/69.7 qps 14399 reply 228604 rate 1.50M ack 283/497 retry 0 lag 4.38/10.5/12.7/11.7 mlag 6.11 us 0.302 st 0.508 get/s 2507 puts 4033 $/h 6.41 cores 5.7/8.1/0.4 mem 1.3 | rare 224/314 rd 1671 ack 470 | warn 0
    search rc0 69s load 22.2+6.58s us 0.458 st 0.488 | q 10.5/69.5 qps 14060 reply 225697 rate 1.50M ack 282/507 retry 0 lag 4.37/10.9/11.9/11.0 mlag 6.17 us 0.245 st 0.505 get/s 2381 puts 3965 $/h 6.19 cores 5.5/8.0/0.3 mem 1.3 | rare 240/327 rd 1712 ack 437 | warn 19
    shuffle rc0 75s load 24.6+9.13s us 1.84 st 1.12 | q 20.4/234 qps 4018 reply 517719 rate 1.50M ack 320/561 retry 0 lag 4.36/10.8/14.5/21.3 mlag 6.50 us 0.468 st 0.919 get/s 14146 puts 4264 $/h 23.3 cores 9.5/7.3/0.6 mem 2.5 | rare 668/741 rd 6137 ack 534 | warn 13
    shuffle rc0 82s load 26.9+13.2s us 2.35 st 1.24 | q 34.8/348 qps 2774 reply 493803 rate 1.48M ack 428/893 retry 0 lag 4.29/10.8/17.6/26.3 mlag 6.47 us 0.543 st 0.970 get/s 10046 puts 4133 $/h 17.3 cores 9.6/5.7/0.7 mem 2.6 | rare 773/829 rd 4944 ack 670 | warn 16
    shuffle rc0 78s load 26.3+9.62s us 1.89 st 1.13 | q 26.5/268 qps 3493 reply 519721 rate 1.50M ack 330/579 retry 0 lag 6.44/13.0/14.3/21.2 mlag 5.33 us 0.660 st 0.928 get/s 12537 puts 4258 $/h 21.0 cores 9.1/6.4/0.9 mem 2.8 | rare 753/839 rd 5826 ack 536 | warn 0

With it:

    relay rc0 73s load 21.2+11.1s us 2.12 st 1.24 | q 12.3/414 qps 2823 reply 229082 rate 1.36M ack 1460/2950 retry 0 lag 3.76/10.3/17.1/23.6 mlag 6.08 us 0.620 st 0.902 get/s 23253 puts 5764 $/h 37.5 cores 6.6/8.4/0.8 mem 2.5 | rare 497/573 rd 7129 ack 1774 | warn 2
    relay rc0 73s load 22.0+10.1s us 2.07 st 1.21 | q 11.8/426 qps 2900 reply 192088 rate 1.31M ack 1712/3624 retry 0 lag 4.43/10.7/17.3/26.1 mlag 6.31 us 0.656 st 0.837 get/s 20996 puts 5744 $/h 34.2 cores 6.7/8.1/0.8 mem 2.4 | rare 584/637 rd 5306 ack 1738 | warn 20
    relay rc0 70s load 21.3+8.11s us 2.22 st 1.15 | q 10.5/431 qps 3092 reply 224897 rate 1.31M ack 1942/3884 retry 0 lag 4.56/11.0/17.5/21.9 mlag 6.20 us 0.673 st 0.876 get/s 22158 puts 5789 $/h 35.9 cores 6.5/8.2/0.8 mem 2.8 | rare 588/665 rd 5760 ack 1801 | warn 14
    hops rc0 62s load 12.3+7.61s us 1.27 st 0.829 | q 7.95/71.8 qps 16987 reply 146558 rate 1.32M ack 1887/3704 retry 0 lag 4.27/12.9/19.4/15.7 mlag 8.64 us 1.19 st 0.767 get/s 3626 puts 5600 $/h 9.12 cores 4.2/9.1/1.4 mem 2.1 | rare 320/402 rd 4228 ack 940 | warn 0
    hops rc0 64s load 13.6+8.62s us 1.41 st 0.830 | q 9.00/77.3 qps 15146 reply 144289 rate 1.36M ack 1791/3424 retry 0 lag 4.35/11.1/17.7/19.8 mlag 8.83 us 1.08 st 0.755 get/s 3276 puts 5508 $/h 8.51 cores 4.5/8.5/1.3 mem 2.1 | rare 384/438 rd 3924 ack 1165 | warn 15
    hops rc0 62s load 12.4+7.61s us 1.21 st 0.829 | q 7.92/74.0 qps 16916 reply 146013 rate 1.35M ack 1355/3017 retry 0 lag 4.37/10.9/17.5/19.6 mlag 8.75 us 1.19 st 0.770 get/s 3601 puts 5628 $/h 9.08 cores 4.4/9.0/1.5 mem 2.2 | rare 347/470 rd 4292 ack 778 | warn 13
    search rc0 67s load 20.0+7.08s us 0.440 st 0.491 | q 9.37/58.1 qps 16480 reply 223596 rate 1.50M ack 254/495 retry 0 lag 4.19/10.9/13.1/11.9 mlag 6.38 us 0.163 st 0.509 get/s 2268 puts 5982 $/h 7.42 cores 5.5/8.6/0.2 mem 1.3 | rare 212/346 rd 1640 ack 489 | warn 13
    search rc0 70s load 22.5+7.09s us 0.512 st 0.489 | q 13.6/78.1 qps 11222 reply 231974 rate 1.50M ack 264/496 retry 0 lag 4.43/11.0/13.0/12.3 mlag 6.64 us 0.322 st 0.507 get/s 2341 puts 5851 $/h 7.39 cores 5.6/6.9/0.4 mem 1.4 | rare 273/323 rd 1693 ack 502 | warn 0
    search rc0 69s load 21.4+7.59s us 0.435 st 0.485 | q 10.5/68.5 qps 14130 reply 233590 rate 1.49M ack 256/503 retry 0 lag 4.42/10.8/13.0/10.7 mlag 6.42 us 0.183 st 0.502 get/s 2520 puts 5915 $/h 7.69 cores 5.6/7.8/0.2 mem 1.5 | rare 249/343 rd 1702 ack 503 | warn 2
    shuffle rc0 75s load 23.8+9.62s us 1.66 st 1.12 | q 18.7/222 qps 4316 reply 518739 rate 1.50M ack 288/554 retry 0 lag 4.55/11.2/18.0/26.4 mlag 4.46 us 0.729 st 0.917 get/s 14576 puts 6139 $/h 25.2 cores 8.8/7.4/1.0 mem 2.5 | rare 604/687 rd 5790 ack 498 | warn 15
    shuffle rc0 79s load 27.8+9.13s us 1.93 st 1.12 | q 35.8/334 qps 2944 reply 519736 rate 1.49M ack 334/621 retry 0 lag 4.29/11.0/17.6/26.4 mlag 4.87 us 0.600 st 0.919 get/s 10882 puts 5962 $/h 19.8 cores 9.5/5.8/0.8 mem 2.5 | rare 1007/1093 rd 5980 ack 548 | warn 0
    shuffle rc0 78s load 27.0+9.13s us 1.94 st 1.13 | q 20.0/230 qps 4133 reply 519044 rate 1.50M ack 291/525 retry 0 lag 4.53/9.15/15.8/24.2 mlag 4.63 us 0.547 st 0.923 get/s 14464 puts 6144 $/h 25.1 cores 8.9/7.3/0.7 mem 2.9 | rare 655/737 rd 5916 ack 547 | warn 0

With it, and a draft of the fixes for requests that a restore overtakes, alone on the machine. There a child of a new parent also waits for a slot of its own log, so `relay` fell again, and the loads took a third longer:

    search rc0 70s load 23.9+6.59s us 0.622 st 0.488 | q 7.88/62.2 qps 18057 reply 223022 rate 1.49M ack 251/487 retry 0 lag 4.54/11.1/11.5/10.7 mlag 6.71 us 0.373 st 0.507 get/s 2822 puts 5880 $/h 8.14 cores 5.6/9.1/0.5 mem 1.4 | rare 230/314 rd 1704 ack 386 | warn 14
    search rc0 77s load 30.6+7.09s us 0.621 st 0.488 | q 9.98/65.3 qps 15012 reply 245185 rate 1.50M ack 251/470 retry 0 lag 4.28/10.8/13.0/12.6 mlag 6.47 us 0.263 st 0.500 get/s 2544 puts 5985 $/h 7.80 cores 5.6/8.5/0.4 mem 1.4 | rare 229/326 rd 1560 ack 459 | warn 13
    search rc0 76s load 29.1+6.59s us 0.615 st 0.490 | q 9.39/59.1 qps 16354 reply 218343 rate 1.50M ack 256/477 retry 0 lag 4.38/10.9/13.2/12.7 mlag 6.52 us 0.238 st 0.505 get/s 2364 puts 5960 $/h 7.54 cores 5.4/8.6/0.3 mem 1.5 | rare 227/319 rd 1743 ack 576 | warn 0
    shuffle rc0 88s load 31.9+14.7s us 2.64 st 1.19 | q 24.6/258 qps 3691 reply 516633 rate 1.50M ack 296/594 retry 0 lag 4.55/11.2/13.5/22.2 mlag 5.45 us 0.751 st 0.944 get/s 12935 puts 6180 $/h 22.9 cores 9.5/7.0/1.0 mem 2.5 | rare 814/985 rd 5981 ack 618 | warn 14
    shuffle rc0 87s load 32.0+14.2s us 2.51 st 1.19 | q 14.8/210 qps 4781 reply 510300 rate 1.50M ack 288/521 retry 0 lag 4.48/11.0/17.7/22.4 mlag 4.48 us 0.751 st 0.976 get/s 15525 puts 6200 $/h 26.6 cores 8.6/7.6/1.0 mem 2.4 | rare 560/638 rd 5294 ack 482 | warn 16
    shuffle rc0 88s load 31.1+15.2s us 1.92 st 1.12 | q 18.0/216 qps 4385 reply 524642 rate 1.50M ack 293/537 retry 0 lag 4.73/9.25/13.6/22.1 mlag 4.73 us 0.758 st 0.916 get/s 14854 puts 6155 $/h 25.6 cores 8.7/7.4/1.0 mem 2.3 | rare 699/761 rd 6074 ack 582 | warn 0
    relay rc0 80s load 30.8+8.11s us 2.27 st 1.09 | q 9.97/394 qps 3798 reply 207171 rate 1.11M ack 3458/6551 retry 0 lag 4.28/11.0/17.6/24.2 mlag 6.87 us 0.832 st 0.879 get/s 19882 puts 5683 $/h 32.5 cores 6.0/8.4/0.8 mem 2.3 | rare 464/536 rd 4585 ack 2125 | warn 0
    relay rc0 78s load 28.7+8.61s us 1.98 st 1.09 | q 14.8/377 qps 3393 reply 210945 rate 1.03M ack 4330/7803 retry 0 lag 4.33/10.9/19.7/26.3 mlag 8.70 us 0.774 st 0.815 get/s 17048 puts 5522 $/h 28.4 cores 6.0/7.4/0.7 mem 2.4 | rare 457/550 rd 4736 ack 2396 | warn 20
    relay rc0 77s load 27.6+8.65s us 2.26 st 1.21 | q 9.96/443 qps 3721 reply 182624 rate 1.12M ack 3736/6600 retry 0 lag 4.27/10.8/17.5/26.2 mlag 8.52 us 0.795 st 0.858 get/s 17869 puts 5494 $/h 29.5 cores 5.8/7.8/0.8 mem 2.4 | rare 452/503 rd 4098 ack 1731 | warn 0

# What 0.7.0 costs, run by run

0.7.0 is `5a2cb3e7`. [docs/performance.md](../docs/reference/performance.md) has the method and the medians. No run failed, had a retry or was repeated, and none is left out.

- **Queries: under 5 s.** The worst p99 was 0.45 s warm, 1.05 s cold, and 1.5 s cold for all events.
- **The rate: missed** in `relay` (1.06 to 1.10M) and `hops` (1.10 to 1.16M, as with 0.6.0), and narrowly in two runs of `shuffle` (1.47M, 1.49M).
- **`shuffle` is slower** than the draft timed before: warm p99 0.30 s from 0.22, acknowledgements 0.74 s from 0.54, and ingest cores 10.1 from 8.7. The cause was not looked for.
  0.7.0's machine waited longer for its host than 0.4.0's in two of the three rounds.

The lines are those of `compare-releases` with seed 7, cut after the count of warnings. Each failed request that it showed had got "the node is starting". The two builds of a section alternated, the older first.

## Against 0.4.0

0.4.0 (`3335716`), runs 1 to 3:

    search rc0 60s load 15.4+7.57s us 0.681 st 0.500 | q 9.20/64.1 qps 16080 reply 249433 rate 1.50M ack 157/304 retry 0 lag 4.32/10.7/12.8/12.7 mlag 6.29 us 0.199 st 0.509 get/s 1405 puts 2239 $/h 3.60 cores 5.1/9.2/0.3 mem 1.2 | rare 242/378 rd 1770 ack 304 | warn 0
    shuffle rc0 68s load 20.5+8.61s us 1.87 st 1.12 | q 22.8/245 qps 3763 reply 519071 rate 1.50M ack 176/346 retry 0 lag 4.29/10.7/17.3/25.7 mlag 4.29 us 0.685 st 0.919 get/s 12700 puts 2495 $/h 20.0 cores 8.6/7.6/1.0 mem 2.4 | rare 704/757 rd 6040 ack 287 | warn 19
    relay rc0 67s load 18.6+10.6s us 1.77 st 1.01 | q 13.5/623 qps 2168 reply 226891 rate 1.50M ack 157/315 retry 0 lag 4.27/10.7/17.1/16.9 mlag 6.05 us 0.514 st 0.802 get/s 22147 puts 2404 $/h 33.6 cores 6.8/7.8/0.7 mem 2.2 | rare 495/546 rd 5127 ack 293 | warn 0
    search rc0 62s load 16.2+8.09s us 0.413 st 0.506 | q 8.53/60.6 qps 17701 reply 214712 rate 1.50M ack 154/296 retry 0 lag 4.34/8.63/10.7/13.1 mlag 5.73 us 0.236 st 0.506 get/s 1417 puts 2171 $/h 3.57 cores 4.6/9.3/0.3 mem 1.2 | rare 236/331 rd 1730 ack 292 | warn 18
    shuffle rc0 69s load 20.7+9.10s us 1.68 st 1.11 | q 17.1/220 qps 4462 reply 519379 rate 1.50M ack 169/328 retry 0 lag 4.28/10.8/17.4/25.8 mlag 4.28 us 0.538 st 0.913 get/s 14365 puts 2545 $/h 22.5 cores 7.9/8.2/0.7 mem 2.8 | rare 709/770 rd 5918 ack 317 | warn 0
    relay rc0 66s load 18.7+9.11s us 4.54 st 1.24 | q 14.1/592 qps 2225 reply 196795 rate 1.50M ack 166/326 retry 0 lag 4.28/10.7/17.3/16.5 mlag 6.24 us 0.579 st 0.889 get/s 21567 puts 2425 $/h 32.8 cores 7.4/7.7/0.8 mem 2.5 | rare 546/593 rd 4459 ack 310 | warn 0
    search rc0 63s load 18.2+7.08s us 0.430 st 0.498 | q 8.18/59.6 qps 18235 reply 232113 rate 1.50M ack 154/305 retry 0 lag 4.30/10.8/12.6/13.9 mlag 6.26 us 0.216 st 0.509 get/s 1316 puts 2217 $/h 3.46 cores 4.5/9.0/0.3 mem 1.1 | rare 233/394 rd 1718 ack 334 | warn 0
    shuffle rc0 69s load 20.0+9.10s us 1.73 st 1.11 | q 16.7/223 qps 4375 reply 520184 rate 1.50M ack 168/321 retry 0 lag 4.32/10.9/13.0/21.1 mlag 4.45 us 0.610 st 0.919 get/s 13998 puts 2516 $/h 21.9 cores 8.0/8.0/0.8 mem 2.8 | rare 761/858 rd 6134 ack 281 | warn 18
    relay rc0 70s load 20.6+10.6s us 2.13 st 1.04 | q 16.5/489 qps 2288 reply 221130 rate 1.50M ack 158/308 retry 0 lag 4.27/10.8/15.9/22.5 mlag 6.17 us 0.551 st 0.814 get/s 24870 puts 2389 $/h 37.5 cores 7.0/8.4/0.8 mem 2.3 | rare 583/614 rd 4849 ack 278 | warn 0

0.7.0, runs 1 to 3:

    search rc0 74s load 26.1+7.09s us 0.508 st 0.487 | q 9.18/59.4 qps 16502 reply 228841 rate 1.50M ack 252/487 retry 0 lag 4.25/13.1/10.1/11.5 mlag 8.65 us 0.264 st 0.502 get/s 2438 puts 6170 $/h 7.75 cores 5.8/8.2/0.4 mem 1.5 | rare 223/331 rd 1592 ack 531 | warn 18
    shuffle rc0 88s load 31.6+13.7s us 2.08 st 1.12 | q 40.5/332 qps 2635 reply 524680 rate 1.47M ack 386/1016 retry 0 lag 4.63/11.6/12.9/21.4 mlag 5.24 us 0.618 st 0.925 get/s 10431 puts 6088 $/h 19.2 cores 10.2/5.7/0.8 mem 2.5 | rare 774/838 rd 5725 ack 532 | warn 0
    relay rc0 81s load 30.2+9.13s us 2.35 st 1.18 | q 10.9/373 qps 3917 reply 240958 rate 1.06M ack 4147/7397 retry 0 lag 4.24/10.8/17.4/26.3 mlag 8.62 us 0.853 st 0.856 get/s 18744 puts 5568 $/h 30.8 cores 6.2/8.1/0.8 mem 2.4 | rare 578/648 rd 6607 ack 2222 | warn 0
    search rc0 75s load 26.8+8.11s us 0.588 st 0.490 | q 9.40/59.0 qps 16370 reply 230480 rate 1.50M ack 253/487 retry 0 lag 4.25/10.8/13.0/11.8 mlag 8.59 us 0.271 st 0.502 get/s 2387 puts 6155 $/h 7.68 cores 5.8/8.5/0.4 mem 1.5 | rare 223/338 rd 1596 ack 504 | warn 19
    shuffle rc0 90s load 32.0+15.2s us 2.17 st 1.15 | q 36.7/299 qps 2914 reply 519343 rate 1.50M ack 329/735 retry 0 lag 4.59/11.2/13.4/21.2 mlag 4.89 us 0.636 st 0.935 get/s 11349 puts 6213 $/h 20.6 cores 10.0/5.9/0.9 mem 2.4 | rare 922/1051 rd 5688 ack 550 | warn 17
    relay rc0 82s load 30.0+10.6s us 2.63 st 1.29 | q 9.89/450 qps 3671 reply 215203 rate 1.08M ack 3951/7375 retry 0 lag 4.45/11.0/17.6/24.4 mlag 8.85 us 0.909 st 0.974 get/s 17562 puts 5585 $/h 29.1 cores 5.8/7.7/0.9 mem 2.4 | rare 524/596 rd 5976 ack 2096 | warn 2
    search rc0 77s load 28.0+8.61s us 0.598 st 0.489 | q 11.9/68.9 qps 13023 reply 237959 rate 1.50M ack 259/509 retry 0 lag 4.23/12.9/12.3/11.5 mlag 6.39 us 0.259 st 0.509 get/s 2359 puts 6111 $/h 7.61 cores 6.1/7.7/0.4 mem 1.5 | rare 255/356 rd 1724 ack 566 | warn 0
    shuffle rc0 85s load 32.8+10.1s us 2.08 st 1.13 | q 26.9/278 qps 3443 reply 517946 rate 1.49M ack 318/664 retry 0 lag 4.59/11.1/12.1/20.8 mlag 4.71 us 0.576 st 0.923 get/s 12500 puts 6297 $/h 22.3 cores 10.1/6.7/0.8 mem 2.5 | rare 780/872 rd 5588 ack 561 | warn 18
    relay rc0 81s load 30.9+9.12s us 2.51 st 1.13 | q 11.2/447 qps 3566 reply 200984 rate 1.10M ack 3960/6938 retry 0 lag 6.49/13.0/19.8/19.8 mlag 8.56 us 0.927 st 0.898 get/s 16981 puts 5626 $/h 28.3 cores 6.1/7.9/0.9 mem 2.3 | rare 490/535 rd 4322 ack 2280 | warn 0

## Against 0.6.0

0.6.0 (`b7bca79`), runs 1 to 3:

    hops rc0 66s load 7.19+8.14s us 1.80 st 0.828 | q 9.47/70.8 qps 15213 reply 147223 rate 1.13M ack 3772/6420 retry 0 lag 4.54/9.87/16.6/21.2 mlag 8.81 us 1.36 st 0.733 get/s 3783 puts 5642 $/h 9.32 cores 4.4/8.2/1.4 mem 1.6 | rare 366/428 rd 4140 ack 1702 | all 1053/1344 rd 8535 ack 2173 | warn 17
    scatter rc0 86s load 28.4+8.63s us 1.85 st 1.06 | q 7.22/136 qps 7543 reply 221737 rate 1.50M ack 208/414 retry 0 lag 4.24/10.7/13.3/20.2 mlag 6.49 us 0.137 st 0.786 get/s 10178 puts 4281 $/h 17.6 cores 6.2/8.0/0.2 mem 2.2 | rare 508/564 rd 5180 ack 416 | all 1099/1257 rd 10010 ack 496 | warn 26
    hops rc0 70s load 12.3+8.13s us 1.23 st 0.833 | q 7.48/69.3 qps 17457 reply 145276 rate 1.13M ack 3566/6304 retry 0 lag 4.37/10.9/17.1/17.0 mlag 8.67 us 1.70 st 0.828 get/s 4506 puts 5713 $/h 10.4 cores 4.2/8.9/1.8 mem 2.3 | rare 325/387 rd 4224 ack 1612 | all 939/1090 rd 8567 ack 1769 | warn 0
    scatter rc0 87s load 27.1+9.13s us 1.97 st 1.15 | q 10.2/147 qps 6711 reply 239342 rate 1.50M ack 212/537 retry 0 lag 6.39/10.9/9.57/16.3 mlag 6.39 us 0.205 st 0.816 get/s 10008 puts 4299 $/h 17.4 cores 6.6/7.6/0.3 mem 2.3 | rare 642/706 rd 6935 ack 479 | all 1599/1823 rd 13876 ack 424 | warn 17
    hops rc0 74s load 16.2+7.59s us 1.42 st 0.835 | q 8.27/64.1 qps 17089 reply 144658 rate 1.10M ack 3818/6840 retry 0 lag 4.42/11.0/17.6/22.0 mlag 8.69 us 1.15 st 0.723 get/s 3342 puts 5489 $/h 8.59 cores 4.2/8.8/1.1 mem 1.6 | rare 332/393 rd 4146 ack 1719 | all 1034/1194 rd 8514 ack 1720 | warn 14
    scatter rc0 88s load 28.9+9.63s us 1.89 st 1.09 | q 8.37/153 qps 7064 reply 213359 rate 1.50M ack 215/451 retry 0 lag 4.34/8.72/11.6/20.3 mlag 6.55 us 0.216 st 0.797 get/s 9238 puts 4277 $/h 16.3 cores 6.7/7.6/0.3 mem 2.2 | rare 552/609 rd 4968 ack 453 | all 1387/1599 rd 9672 ack 472 | warn 15

0.7.0, runs 1 to 3:

    hops rc0 72s load 13.3+7.60s us 1.19 st 0.827 | q 6.68/61.1 qps 20706 reply 144705 rate 1.16M ack 3248/5878 retry 0 lag 4.37/13.0/19.7/17.6 mlag 8.65 us 1.36 st 0.715 get/s 4065 puts 5614 $/h 9.72 cores 4.0/9.3/1.4 mem 2.2 | rare 350/450 rd 4530 ack 1740 | all 1082/1318 rd 8516 ack 1914 | warn 0
    scatter rc0 86s load 28.6+8.61s us 1.77 st 1.08 | q 5.69/131 qps 7998 reply 215989 rate 1.50M ack 205/415 retry 0 lag 4.34/11.0/13.6/20.3 mlag 6.59 us 0.183 st 0.792 get/s 10447 puts 4505 $/h 18.2 cores 6.1/8.2/0.2 mem 2.2 | rare 472/524 rd 4784 ack 447 | all 1126/1248 rd 10050 ack 392 | warn 15
    hops rc0 78s load 17.8+9.13s us 1.55 st 0.827 | q 8.69/68.4 qps 16196 reply 145366 rate 1.12M ack 3626/6356 retry 0 lag 6.51/10.9/19.3/21.5 mlag 8.50 us 1.19 st 0.751 get/s 2966 puts 5575 $/h 8.13 cores 4.5/8.7/1.2 mem 2.2 | rare 367/411 rd 4353 ack 1834 | all 1261/1402 rd 8684 ack 1806 | warn 0
    scatter rc0 89s load 30.4+9.13s us 2.22 st 1.19 | q 6.27/135 qps 7791 reply 189801 rate 1.50M ack 209/423 retry 0 lag 4.38/11.0/9.63/16.3 mlag 6.59 us 0.176 st 0.830 get/s 10085 puts 4493 $/h 17.7 cores 6.4/8.2/0.2 mem 2.2 | rare 508/561 rd 4071 ack 392 | all 1093/1237 rd 8412 ack 429 | warn 4
    hops rc0 75s load 16.4+8.10s us 1.53 st 0.829 | q 9.25/72.8 qps 15057 reply 147163 rate 1.10M ack 3718/6713 retry 0 lag 4.36/13.1/19.6/17.5 mlag 8.63 us 1.59 st 0.743 get/s 3232 puts 5551 $/h 8.47 cores 4.4/8.5/1.6 mem 2.2 | rare 431/476 rd 4415 ack 1601 | all 962/1191 rd 8673 ack 2180 | warn 0
    scatter rc0 87s load 27.9+9.61s us 1.81 st 1.07 | q 8.94/139 qps 6977 reply 217002 rate 1.50M ack 207/431 retry 0 lag 4.34/10.9/9.76/16.4 mlag 6.54 us 0.164 st 0.789 get/s 9532 puts 4492 $/h 16.9 cores 6.7/7.7/0.2 mem 2.2 | rare 497/561 rd 4906 ack 353 | all 1283/1514 rd 10270 ack 442 | warn 0

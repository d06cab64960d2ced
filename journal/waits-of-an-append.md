# The waits of an append

Three stories missed their bounds once [only owners vouched](only-owners-vouch.md) and the placement was stored. And the acknowledgements' p99 is 0.39 s on one machine, where it should be 0.3.
All figures here are from the simulation, so they leave the CPU out. [One build with switches](waits-of-an-append/switches.patch), on 1b902cdc, timed each option by itself.

## The least that two writes allow

The store's writes are log-normal, with a median of 40 ms and a p99 of 200. These are 100,000 draws of each sum, in ms.

| | median | p99 | p99 with the slowest tenth hedged | and the slowest quarter |
|---|---|---|---|---|
| two writes | 89 | 299 | 233 | 209 |
| the first has two copies | 107 | 331 | 250 | 222 |
| and a wait of up to 47 ms for the slot | 132 | 356 | 276 | 247 |

The p99 can be lower than in the last row, since a third key and the next slot's record are hedges too.

## Where the time goes

`bill --writers 600 --batch-nodes 2 --partitions 4 --warmup 8 --seconds 40` keeps two logs busy, with the main job's pace of slots but not their size.

| wait | mean, ms | p99 |
|---|---|---|
| another owner's parents, without a ring | 2 | 7 |
| the slot's cut | 23 | 47 |
| its two copies | 67 | 159 |
| earlier slots | 5 | 68 |
| the look | 45 | 102 |
| the record, beyond the look | 14 | 99 |
| the parents' marks, beyond both | 3 | 40 |

So the median is 22 ms above the least for this pace, and the p99 is at it. The look was meant to hide behind the record, but a read takes 25 ms and a look took 45.
It waits for the slowest of several slots, and each slot was read by one look at a time, so many looks took two rounds.

## The options

One seed each. Rows with a star ran for 60 s, where the first row has 154, 264 and 2,247. The last column is the range of the medians of `a_few_slow_keys_leave_most_appends_fast` in eight seeds.

| option | median | p99 | dollars a month | beside slow keys |
|---|---|---|---|---|
| before | 154 | 265 | 2,237 | 181 to 200 |
| two reads of a slot at a time | 151 | 260 | 2,254 | 179 to 198 |
| **three, which was chosen** | | | | 176 to 192 |
| four | 150 | 257 | 2,256 | |
| six keys for the record | 153 | 258 | 2,251 | 176 to 199 |
| hedge a quarter of the small reads | 147 | 258 | 2,282 | 178 to 191 |
| hedge a fifth of the writes | 151 | 245 | 2,411 | |
| three reads, six keys and hedged reads* | 147 | 257 | 2,329 | 176 to 187 |
| those, and the third key after 40 ms or twice the first copy's time* | 144 | 251 | 2,370 | 170 to 184 |
| those three, and four slots in an interval* | 143 | 251 | 2,695 | |

The slow keys' story adds up to 20 ms to each request, and cuts a slot about every 66 ms. Its usual median of 186 ms is mostly those ordinary waits. The slow keys spread it over 20 ms.

**That story passes only by luck.** With three reads all eight seeds passed on 1b902cdc. On 305e92ca seven have 178 to 187 ms, and the story's seed 1 has 200.
Its trace shows one slot whose second and third keys were both late, and a log that recorded nothing for 2.1 s. That is a tenth of the measured time, and the other owner's forks wait too.
It is the known issue of two slow keys. A cure needs a further key for a slot, or an ordinary median some 15 ms lower.

Then ab21b832 added a listing at each start, which shifts every history. Now the story's two seeds have 189 and 184 ms, and six others have 180 to 196.
Nothing became faster, and the next shift may fail it again. The earlier third key was left out, since it would have shifted every other story just before the release.

Hedging more reads looked cheap, and was built. With three reads it broke six stories' bounds on requests: a killed third cost 9,191 more requests, where 7,980 are allowed.
It was 6,432 with neither, 7,221 with the three reads alone, and 6,112 with the hedges alone, so the measure is noisy. The hedges were dropped, since they add most when the store is busiest.

## From a lost zone to the first acknowledgement

The worst telling of `a_third_of_the_nodes_are_cut_off`, in which the coordinator is lost too:

| until | ms |
|---|---|
| the coordinator is given up | 814 |
| a new one has suspended both owners, in two rosters | 1,085 |
| the log is fenced and read | 1,480 |
| the seal | 1,596 |
| the opening and the swap | 1,728 |
| the parent's owner, another heir, has confirmed its view | about 1,940 |
| the slot, its record, and the parent's second check | 2,084 |

My first guess was the heir's check of its inherited ties. To begin that during the takeover gained nothing, since other owners' questions had begun it already.
Two reads of a manifest at a time gained nothing either. These are the longest waits in 31 or 32 tellings:

| | mean, s | longest |
|---|---|---|
| before | 1.47 | 2.08 |
| ties checked during the takeover | 1.50 | 2.11 |
| two reads of a manifest | 1.46 | 1.82 |
| both, with two reads of a slot | 1.50 | 1.96 |

The append asked for its parents only once its own takeover had ended. It now asks beside the opening and the swap, in `ingest/ahead.rs`.
The check before the write is kept, and so is its age: the answer serves for one commit interval, which any append may wait for its slot, and is asked for again after that.

With it and the three reads, the 32 tellings of both stories have a mean of 1.48 s and a longest of 1.80, on 305e92ca. That base also has checkpoints, and shifts every history.
So the change was not timed by itself. The mean has not moved, and the lower longest wait may be partly chance.

To give an heir its mark sooner would spare both checks of its view. That changes what a mark stands for, so it needs the model first, and was not built.

## What is left

- **The slow keys' story has little slack.** [An earlier third key](waits-of-an-append/earlier-third-key.patch) took eight seeds' medians from 180 to 196 ms down to 178 to 185, for 2% more cost. But the calm of `fleets.rs` made 12% more requests with it, on a slightly later base, and on separate machines it is the owners' links that are short. So it is not in.
- **The p99 of 0.3 s on real processes was not measured, and 8 ms will not reach it.** The simulation has 0.26 s, so about 0.13 s lies in what it leaves out: the CPU, and slots of over a megabyte. Measure those next. More hedged writes buy 20 ms for 8% more cost.
- **A parent without a mark still holds up its child's partition,** if its owner turns late between its two answers. An owner that only reads a partition would need the nonces of its last slots to give a mark.
- **Half of a lost zone's wait is its detection.**

# A long path in the command line and the Rust client

## The problem

A keyed path of 400,000 nodes leaves a warm query node in about 13 ms. The command line then took 200 to 400 ms to print it, and the Rust client 170 ms to decode it, each on one core.

All figures are medians of 5 or 7 alternating runs on `bench --keys --nodes 3M`, for a repeated leaf at depth 400,499, from a 0.7.0 cluster. The 32 cores were shared, at a load of 30 to 40, so a third of any figure may be noise.
Output went to `/dev/null`, and was the same as 0.7.0's byte for byte, except for Parquet's row groups.

## The command line

The middle figure is the new program held to one core, so it shows what the new formatters gain by themselves. The last adds decoding and formatting side by side. `curl` takes 22 ms to start and fetch the Arrow reply.

| ms: 0.7.0, one core, all cores | rare kinds | logs | all events |
|---|---|---|---|
| text | 26, 24, **21** | 112, 81, **35** | 279, 124, **63** |
| JSON | 83, 70, **36** | 123, 100, **40** | 200, 145, **75** |
| JSON Lines | 136, 74, **34** | 200, 117, **40** | 277, 160, **93** |
| CSV | 199, 62, **31** | 286, 128, **49** | 367, 203, **93** |
| Parquet | 115, 127, **51** | 242, 275, **85** | 419, 528, **204** |

So the text formats take one to four times what `curl` does, and Parquet two to nine times. The target was the socket's time, and it is met only for rare kinds as text.
What is left is real work: with all events, about 25 ms of CPU to decompress, 35 to make rows, and 60 to write 86 MB of JSON. Parquet compresses everything again. Formatting cannot begin until the path is known to be whole, unless it is held in memory.

| change | its own gain |
|---|---|
| CSV and text write bytes into one buffer, in place of a `String` for each cell and `write!` | 1.4 to 3.2 times, on one core; little for rare kinds as text |
| JSON Lines no longer copy each node into a table of its own | 1.4 to 1.7 times, on one core |
| JSON text that has nothing to escape is copied | 236 to 171 ms of CPU for all events. Servers use the same code |
| batches are decoded as they arrive, and formatted on up to 8 threads | 1.6 to 3.2 times, for up to 70% more CPU |
| one runtime thread, and a formatting thread only for each MiB | rare kinds as text: 51 to 21 ms |

## The Rust client

| ms | all events: first call, later | faults: first call, later |
|---|---|---|
| 0.7.0 | 165, 63 | 44, 14 |
| batches decoded side by side | 87, 55 | 24, 11 |
| and the parts joined by 4 threads | 68, 34 | 17, 10 |
| by 8, as chosen | 62, 28 | 16, 10 |

A run at a worse moment gave 168, 114 and 97 for the first call. The gain costs a fifth more CPU, and the parts and the joined table are in memory together. **On one core the first call is slower**, 193 ms against 128, and later calls are the same.
`path_in_parts` skips the join.

## Wrong guesses

- **That more threads cost nothing.** With 16 formatting threads and a runtime of 32, a short path took 51 ms, against 32 before. Each thread's heap begins with a huge page that the kernel zeroes. Turning huge pages off made a long path a third slower.
- **That decoding was the client's time.** Once it ran side by side, half of the call was one copy into fresh pages.
- **That `keys=matching` would help.** Every format but text shows every key. Text already asks for none, or with `--ids` for the matching nodes alone. So there was nothing to change; `--with-keys matching` is the user's to give.
- A pipe of 1 MiB took JSON into `wc` from 156 ms to 135. That was too little for a call that only Linux has.

## Later: checks in bulk, and only the rest
| change | its own gain |
|---|---|
| A batch of the usual types has its limits and its UTF-8 checked by the column, and its rows are written once | A tenth less CPU for all events, and up to a quarter less memory. No gain in wall time: JSON took 68 ms against 64, CSV 60 against 72 and Parquet 87 against 86, where curl takes 22 |
| Plain ASCII is recognised in one pass, with no check for UTF-8 before it | In a loop, 8.1 to 3.9 ns a value for JSON, and 14.2 to 4.2 for CSV. Servers use the same code for JSON |
| A union is decoded side by side, as a path is | Not timed by itself |
| The Rust client holds whole paths and sends `Rootline-Held`, as [Python does](python-read-path.md#fetching-only-the-rest) | A related path moves only its rest, where the cache of batches moved and compared all of it. `path_in_parts` shares the trunk and copies at most one part. Not timed |

The last replaces both that cache and `HeldPath`. A narrowed path no longer gains from any cache. Output in JSON, CSV and text stayed the same byte for byte.

The command line is still not as fast as the socket. Zeroing fresh pages takes a quarter of its CPU for JSON and up to half for Parquet, which touch 210 and 410 MB. Without huge pages they touch a third less, and took longer.

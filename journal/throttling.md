# Throttling, and one write a second to a name

## The problem

The stand-in gave 64 directories their quota at once, so nothing had ever met a bucket with one quota. The store layer treated a 503 like any error: retry
after 10 ms, doubling. It also copied slow requests. Both add load exactly when the store asks for less.

A model showed it first (`store/tests.rs`, simulated time): 5,500 readers make 20 reads each from a bucket that allows 5,500 a second, so 20 s is the floor.
As in the stand-in, the quota is counted by the second: once it is spent, everything is refused until the next second begins.

| design | nodes | extra requests | time | reads that failed |
|---|---|---|---|---|
| retries and copies as before | 1, 2, 8 | 158%, 239%, 281% | 20 to 21 s | 255, 1,532, 2,528 |
| A: each refusal narrows a window by 0.25, each success widens it by 0.01 | 1 | 11% | **36 s** | 0 |
| B: each second, the window becomes 1.1 times the requests that were served at once | 1 | 21% | **36 s** | 0 |
| C: B, but a cut keeps at least 0.6, and a calm second adds a quarter; at least 32, at first 256 | 8 | 32% | 20 s | 0 |
| **C, with at least 16, at first 160** | 1, 2, 8 | 6%, 6%, 16% | 20 to 21 s | 0 |

I expected A, the usual AIMD, to settle at 4% refused. It assumes that refusals come mixed with successes. Here they come in one block, and I take it that
the block drove the window to its floor; I did not trace A. B asks Little's law instead, and failed for a reason that the trace showed: its second begins at
the first refusal, so it sees the block and only the start of the next quota. It cut 256 to 46, where about 140 was right, was calm for 3 s, opened wide, and
did it all again. Bounding the cut cured that. With eight nodes the floor itself was the fault: 8 × 32 is nearly twice the quota.

A limit on the rate, as in Amazon's SDKs, was not built. It fits a quota better, but a rate learned in a quiet moment cripples the next burst.

## On the stand-in

`rootline bench --store-profile new-bucket`, an unoptimised build with and without the window, alternately, on 32 cores shared with other work (load
average near 100), so the times are rough. Sustained: `--shape shuffle --nodes 12M --depth 20k --writer-changes 200 --rate 0 --memory 128MiB --queriers 100`,
phase `rare`, two runs each.

| | without | with |
|---|---|---|
| reads sent a second | 7,730, 7,890 | 5,440, 5,410 |
| requests throttled | 32%, 33% | 4.2%, 4.0% |
| queries answered in 10 s | 1,133, 1,011 | 1,063, 1,131 |
| their p99 | 2.9 s, 2.9 s | 2.5 s, 2.5 s |

One cold burst of 200 queries gains little: the window learns only from the first refusal, by when the burst is out. In `islands` at depth 100k, 7 to 28%
were throttled without it and 0 to 13% with it, and the p99 was 1.5 to 2.4 s either way.

**What it cost acknowledgements.** A commit also reads, and those reads share the bucket's quota with queries. With a backoff that doubled to 0.5 s they slept
past the start of the next second: p99 1.0 to 1.5 s in a burst, against 0.6 to 0.95 s without the window. The lanes that commits use now retry every 100 ms,
which gave 0.2 to 0.85 s (in another shape, where it was 0.6 to 0.9 s without the window). The rest is the spent quota itself, which no node can take back.

## One write a second to a name

Pacing every store would slow each merge on S3 for nothing, and an option would be wrong by default. So it is on for `gs://` and the two known hosts, and
switches itself on at the first 429 to a write. S3 and Azure throttle with 503. The start-up probe races writers on one name, so on R2 it draws that 429 at once.

A swap takes its turn after reading, and reads again if it had to wait: a change that turns out to be empty costs no turn, and a write never carries a version
that is a second old. Swaps that wait for one name are not combined, which would be the next step if merges fell behind. They did not at 300,000 nodes/s from
1,000 writers, one run each:

| profile | acknowledgement p50, p99 | worst merge lag in the last quarter | requests throttled |
|---|---|---|---|
| `s3` | 86 ms, 201 ms | 2.4 s | 0 |
| `one-write-a-second` | 92 ms, 280 ms | 4.2 s | 0.06% |

The p99 rises because a slow slot can no longer be copied: the copy would be a second write to its name.

# A stall ends no log

## The problem

A writer gave its log up once a request had failed for 7 s. That was meant for faults of the log's own keys, but time cannot tell those from a store that stalls for everyone.
With 1,000 trees on nine owners, a store that took 8 s for each request, for 10 s, caused 1,422 takeovers and 588,000 more requests. Latency was normal after 41 s. No node had failed.

Two things ended. The log did, in `Writer::persist`. And each epoch did whose piece was waiting for a check: its manifest, its receipt or its parents. To keep only the log would have left a takeover for each of those.

## Options

| option | verdict |
|---|---|
| A longer deadline | It only moves the edge, and a log with a faulty key waits that much longer |
| Never give a log up | A slot whose keys fail, or which is too large for a proxy, would stop a lone owner for good |
| Go by the failure detector's probes | They have the stalled request's size and 0.75 s. So they never pass on a store that always takes a second, nor behind a proxy that refuses large bodies |
| Probe once the request has failed | If the stall ends between the two, the log is given up all the same |
| Go by any answer of the store, as the rule for slow links did | A store that only refuses writes answers reads |
| **Give up only on proof: a small write and read have passed while the request went on failing** | Chosen. `log/writer/stalls.rs` has the table |

Only the last was built. The others were rejected by reasoning. It replaces the count of successes and the look at the store's last answer.
One special case stays: a request with no reply gets 21 s and not 7, since on a slow link a new log would send every batch again.

Nothing changed in the failure detector. It already holds each owner against its peers, so it suspends one that alone has lost the store, and none if all have.

## A store that comes back older

The end of the log had been a protection by accident. A failover takes minutes, so nothing from before it was sent again after it. Now it would be, and each of these needed a check:

| what is repeated | the copy lacks | without a check | the check |
|---|---|---|---|
| any request's first try after a deadline | acknowledged slots | It skipped the look that other repeats have, if it was a record's | A look before each late attempt, and one after it |
| a record | only the slot that it records | It proves a loss, and the tree is `corrupt` | The look covers all slots with two copies, and not only the acknowledged ones |
| a slot | a parent in another log, or new banks | Orphans land. An owner that was idle has an unchanged log and witness, so its own look passes whatever the lag | A slot older than the deadline checks its pieces' parents and banks before each try |
| a receipt | its epoch | It proves a loss | The manifest is read first |

A wrong guess: that reading the manifest first is enough for the receipt. Its story failed. If the store only refuses writes, the read passes, and the write's own retries then run on into the copy.
So a piece's checks now wait until a probe has passed. That also takes hundreds of requests off a stalled store.

What is left: a request that hangs, and lands in the copy later. That could always happen in a stall's first 7 s. Now it can at any time in a stall in which reads pass and writes hang.
The append is not acknowledged, and the tree may need `recover`.

## The gain

In the simulation, with three owners and six partitions whose batches fork from each other:

| the store | before: takeovers, fenced logs | after |
|---|---|---|
| refuses, throttles or holds all requests, loses all replies, takes no write, or answers after 8 s | 6 and 3, from a stall of 8 s | none, at 8, 13.5, 40 and 200 s |
| answers no read | the story failed at 40 s | none |

Appends resume within 12 s in each of those. An owner that alone is cut off is fenced once, as before.

With real processes: nine owners, 200 trees and 400 batches a second, on a stand-in store that takes 8 s for each request, for 10 s.
There is one run of each, side by side on a busy machine. The first is a release build of 0.9.0, and the second a development build with this change and others.

| build | logs ended | takeovers | more requests | longest wait | normal, after the stall's end |
|---|---|---|---|---|---|
| 0.9.0 | 9 | 285 | 90,000 | 20 s | 14 s |
| now | 0 | 0 | 25,000 | 16 s | 9 s |

Most of the remaining requests are the compact nodes', which merged some 300 partitions after the stall.
Appends resume about 5 s after its end. That is probably the wait for requests which the store still holds, and was not traced.

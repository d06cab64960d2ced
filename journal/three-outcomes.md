# A read has three outcomes

Testers made the store deny objects that it lists, and flipped bits on the way. Both passed for losses, so trees were called `corrupt`, nodes exited, and `recover` gave up sound appends.
Five places had each grown a defence of their own: `examine`, the keys of a log, the witness, descriptors and the names of streams.

`store/verdict.rs` now decides for all. The type stayed `Outcome`, whose `Missing` and `Damaged` now mean a confirmed loss. A new type would have said no more, and changed some ninety call sites.

## Damage

| evidence | why it is not enough alone |
|---|---|
| most of ten reads give the same bytes | a proxy that flips the last bit of each reply passes |
| another small record reads well | a fault at byte 100 of each reply spares a witness of 30 bytes |
| the two halves of the range, read apart, give the same bytes | a fault that changes every byte passes |

All three are asked, at a cost of five more requests for each damaged read. Writing a probe and reading it back would be stronger, but commands with read-only rights must judge too.
A fault that changes the same byte of one object however it is asked for cannot be told from damage.

## Absence

A listing must lack the key. That is one more request for each absent record that is loaded or created. The probes at a log's end, and a query's reads of a watermark or of the levels' manifest, are absent as a rule. They take the store's word, and whoever would conclude a loss from it confirms it first.

## What failed

- Making garbled reads unknown for everybody broke two things that had leaned on the confusion. A query did without a garbled span, and a builder of the levels put off what stayed garbled and went on. Both only lose time if they are wrong, so they still do.
- A record that another program repaired between the ten reads and the halves was called garbled. It is now read once more.

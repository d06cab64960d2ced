# A record for each section of a log

The [record of acknowledgements](record-of-acknowledgements.md) had three keys for a log's whole life, and MinIO with versioning wrote 173 KiB for the 1,100th append. Three other bugs led to the same record, so I designed for all four. Only the last option was built.

| option | for | against |
|---|---|---|
| begin a new log now and then | no new format | a takeover of every partition each few hundred commits |
| three pointers to the current keys | readers know where to start | the pointers' versions still grow without bound, and a second round |
| one new marker for each end | no limit on a name | a create lands in any older copy, so every failover of a busy log would look like a loss |
| numbered keys, found by a listing | simple to write | a listing of every store, over a day's delete markers, in each proof |
| keys named by the slots that they cover | a reader knows the names from the slot in doubt | each section must be full before the next acknowledges |

A section has 128 slots, so a key gets at most that many versions. A record's end stops at its section's, and a write that crosses the border becomes two. Otherwise a reader would have to try later sections after every end.
An opening needs no record, so a section that ends with one is filled by the next commit. Without that, its record would pass a lost opening for the log's end.

Keys are created as blanks half a section ahead. A write that vouches is then always an `If-Match`, which fails in an older copy, and a reader can tell a record that is whole from one that has lost a key.

At first the keys still took turns. Two scripts of failovers then failed: a replica that lacked one commit had the older version of the next key, so the record landed there and made it `corrupt`. A write now replaces the free key that was written last, unless the store limits writes to a name. In return, the loss of that key together with both copies of the last slots can hide up to 128 of them, and not one.

## Late slots

A whole record that ends at a gap shows that this copy has acknowledged nothing from there on. So it overrules a later slot or fence, the gap is the log's end, and the next owner fences it. With any key missing, slots and fences vouch as before.

I had thought that such a fence must first replace every key of the record, to stop a writer that has passed the gap. It need not, since the look now follows the write:

- If a rollback made the gap, any look after it misses the gap's slots. A slot whose look came before was whole in the lost history, and is lost with that.
- If both copies of a slot were deleted before its record was written, its writer must stall through a takeover to acknowledge it. It then rereads its manifest, as after any record that took 2 s.

The other way was to keep the log's end behind the late slot, and let each partition stop at the gap. A replica that lags by 15 minutes has a gap of 18,000 slots, and each partition would read them all.

Witnesses no longer hold the ends of logs. Their last use was to make a copy `corrupt` when its owner had lived through a short rollback, which is the bug itself.

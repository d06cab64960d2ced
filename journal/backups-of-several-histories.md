# One backup folder, several histories

A tree and its restored copies share a backup's folder, and after the snapshot that they share, each has other slots and other streams under the
same keys. A run that dies or loses leaves its own there. Four rules keep the committed snapshot whole.

| rule | where |
|---|---|
| Before its commit, a run only creates objects, or replaces a damaged one with `If-Match` | `backup/shelf.rs` |
| A copy whose key is taken is **displaced** to a key made of its hash, which the record names. After the commit it also takes its own key | the same |
| The record lists the fences, so that one which is merely there counts for nothing | `format/backup.rs` |
| A tree that needs a file which the last snapshot had left behind is copied to a new folder, since that run's deletes may land at any time | `backup/generations.rs` |

Replacing is safe after the commit, because every later snapshot must go on from this one.

## Rejected on paper
- **A lock or a claim in the record, then overwriting.** A run that has lost the lock may have a write on its way. `If-Match` does not stop it: the
  winner may have accepted the object as it was, so the ETag is unchanged.
- **Recording the history before the copies.** If that run dies and the store is lost, the restored tree could never be backed up there again.
- **A nonce in every slot's key.** A damaged file could no longer be copied back under its own key.
- **Names inside the record.** It would grow without bound.

## Limits
Data files are not displaced, since tables are read under their own keys. Two histories share such a name only by jobs of format 4, or claims in
the same millisecond. The backup then fails, names the file and changes nothing.

A flipped bit in a data file, or past a slot's first 4 KiB, still shows only in a restore.

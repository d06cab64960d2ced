# A doubt is not an absence

Two faults of 0.3.0 had one shape: something could not be found, and was taken not to exist.

## Refusals

A correct batch got a final 422. Its parent was in the batch before, which the owner had queued and then given up, so it was in no
queue, cache or file. Four refusals each waited for a commit of their own; `unknown_parent` did not, since "the store proves the absence".
It proves it only of what is committed.

A fifth wait would have fixed the instance. Instead the four went, and one place now makes every outcome but 429 and 503 wait. A conflict
pays for two commits where it paid for one.

The simulation had excused this very reply: any parent not known to be saved "deserved" it. With that narrowed to other streams, and the fix
taken out, 1 of 1,500 random seeds finds it, so it has a story too. `chaos` had the rule, as part of `known-parents`. It now counts every
correct batch under a promise of its own.

## A lost manifest

| option | why not |
|---|---|
| Write every manifest when the tree is created, and take any absence for a loss | Formats 1 to 3 have partitions without one, so they would need a second rule. Up to 512 writes for each creation |
| Take slot 0 without a manifest for a loss | That is every partition before its first merge, and a restored tree has no slot 0 |
| List `data/` at every absent read | A follower of a small tree would pay a listing for each unused partition at each poll |
| **List `data/`, and trust an empty listing for the grace period** | Chosen. No slot can be collected within that time, so the log alone is whole. No format changes |
| Rebuild the manifest from the files | Nothing says which of them are live. The bucket's versions or a backup do |

It errs one way: if a store is put back to before a partition's first merge while a compact node is uploading, the stray file makes that partition
`corrupt` until it is deleted.

Detecting the loss on reads was not enough. A swap also reads an absent root as empty, and would write it, after which nothing shows the
loss. So a swap of a root refuses a version below the one that its caller has seen. My first story for that passed with the guard removed: it
held the write, whose `If-Match` fails anyway. It now loses the manifest at each read of a merge.

The search for orphans needed no test for a loss at all. It spares files of jobs that its root has not numbered, and an empty root has numbered
none. That also covers a manifest that has gone back, and replaced a filter that backups had for themselves.

## The other small objects

Trying each found a worse case than the one reported. With a **descriptor** lost, an owner's next nudge named an incarnation that was not live.
The compact node recorded it as dropped, and collected the whole tree. A builder in the same state deleted the levels and the streams' names.
Both now need a closed manifest, which only the collection of a recorded drop writes.

I had expected a lost roster to be written again. The nodes take it for a restore, and stop; restarted, they serve. A lost descriptor or
stream's name still reads as one that never was. Telling them apart needs a second object, and a second read for every unknown name.

## One search for orphans

The two differed in what they asked of their root, which is now `Root::needs`. Where they differed otherwise, the levels' way stayed: a file
whose fate cannot be read is skipped and fails nothing, and a search goes on while it finds any. The archive is asked file by file, and no longer
in one batch; its pages are cached.

# An owner whose very large uploads hang keeps its partitions for 30 s

- **Found by** a tester of [an earlier fix](hanging-requests-keep-partitions.md), a model.
- **Cause.** A stalled request was repeated with at most 256 KiB, and that passed.
- **Fix.** While no commit ends, each probe that passes quickly is followed by a larger one, up to the stalled request's size. It grows only so far that it should take half its time, so a slow link gets none. Peers try the size that has failed.
- **Not built.** A small probe could excuse a large request only for as long as its size explains. That needs no more bytes, but the suspended node would pass its next probe and return. [Probes cannot go](../judging-by-real-work.md#why-probes-remain) either.
- **Cost.** A node whose log stands still on a fast link uploads up to four copies of the stalled size, rounded up to a power of two, each 0.75 s.
- **Still open.** Each step takes 0.75 s and grows at most eightfold, so a fault that begins at several MB takes longer than 5 s. One that begins above what a connection carries in a third of a second, or strikes only some keys, still takes 30 s: `appends_resume_within_5_s_if_only_an_owners_slots_hang`.
- **Test.** `appends_resume_within_5_s_if_only_very_large_uploads_hang`, which was expected to fail.

# An owner whose very large uploads hang keeps its partitions for 30 s

- **Found by** a tester of [an earlier fix](hanging-requests-keep-partitions.md), a model.
- **Cause.** A stalled request was repeated with at most 256 KiB, and that passed.
- **Fix.** While no commit ends, each probe that passes quickly is followed by a larger one, up to the stalled request's size. It grows only so far that it should take half its time, so a slow link gets none. Peers try the size that has failed.
- **Not built.** A small probe could excuse a large request only for as long as its size explains. That needs no more bytes, but the suspended node would pass its next probe and return. [Probes cannot go](../judging-by-real-work.md#why-probes-remain) either.
- **Cost.** A node whose log stands still on a fast link uploads up to four copies of the stalled size, rounded up to a power of two, each 0.75 s.
- **Still open.** Each step takes 0.75 s and grows at most eightfold, so a fault that begins at several MB takes longer than 5 s. One that begins above what a connection carries in a third of a second, or strikes only some keys, still takes 30 s: `appends_resume_within_5_s_if_only_an_owners_slots_hang`.
- **Test.** `appends_resume_within_5_s_if_only_very_large_uploads_hang`, which was expected to fail.

## An attempt at the slots alone

A probe of a stalled commit's full size counted as failed, if no commit had ended meanwhile. [That small change](../rivals/hanging-slots-fail-the-probe.patch) made `appends_resume_within_5_s_if_only_an_owners_slots_hang` pass, and broke no other story of `unfit_owners`.

It was not kept. When the slots' keys were slow for *every* node, it suspended two of three owners in 20 s, each after a takeover: idle peers pass their probes, and so seem to do better. A throttled prefix or two slow keys would then fence whole logs, which is how storms of takeovers begin. `slots_that_are_slow_for_every_node_suspend_nobody` now shows that.
Only a peer that writes a slot could tell the two faults apart, and that is the takeover itself.

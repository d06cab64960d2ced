# A proof chased the end of a busy log, and never caught up

- **Found by** runs on nine machines, and traced by a model with a build that sampled what each call waited for.
- **Showed as** descriptions of up to 120 s and a path of 43 s, on a query node that was slower than its peers. Every scan, search for a key and "no such node" waited in the same way.
- **Cause.** A reader took an owner's word only if no piece was on its way, which is never so on a busy log. It then sought the end in the store, where four loops began again whenever the log had gone on:
  the search itself, its check for a lost slot, the proof's listing for holes (three times at most), and the proof's check that no merge had passed the reading.
- **Fix.** A proof needs the end only as of its call. [The decision](../proofs-as-of-the-call.md) has the rules, the figures and what was tried.
- **Cost.** A proof beside an owner that has stalled with several pieces in flight waits a second before it turns to the store.
- **Tests.** The model `proof`; the three stories of `queries/slow_readers.rs`, which all fail without the fix; the script `description_never_catches_up_with_a_busy_log`.

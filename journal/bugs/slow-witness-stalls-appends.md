# A slow witness stalled its owner's appends

**Found by.** A tester of ownership, a model.

**How it showed.** While one key took 4 s, each append after a pause of 0.4 s took as long.

**Cause.** Such a commit reads the witness, which had one key.

**Fix.** An ingest node raises a count in its record of birth before each raise of the witness. After 250 ms that stands in, and from then on both are read at once until the witness is the quicker.

**Cost.** A read and a write every 4 s, for each ingest node in use and each store.

**What failed.** An append checks the witness twice, so with 250 ms for each it took 520 ms.

**A lost birth is not written again,** on purpose. A late write of it could reach a copy from before the node, where it would let the node write its witness again. Its loss alone costs only the stand-in.

**Tests.** `slow_commits::no_key_of_an_owners_own_holds_an_append_up`; the script `owners/slow_witness_stalls_appends`.

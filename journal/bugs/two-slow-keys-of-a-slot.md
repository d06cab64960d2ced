# A log waits for a slot with two slow keys

- **Found in** [the shared log's](../shared-log.md#slow-keys) measurements.
- **Cause.** A slot needs two of its three keys, and slots are saved in order. With one key in 50 slow, one slot in 850 has two, and the story writes about 600.
- **Not fixed,** and nothing was built. A hedge goes to the same key. A fourth key changes what counts as saved and what a fence must take, so it needs a new format. To leave the slot out, the writer must fence it in the same slow keys. One copy alone would break the promise that a lost object loses nothing.
- **Test.** `a_few_slow_keys_hold_few_appends_up`, which is expected to fail.

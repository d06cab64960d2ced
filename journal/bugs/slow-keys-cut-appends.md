# Slow keys cut the rate of appends

- **Found in** the project's own journal.
- **Shows as** 26% of 0.3.0's rate while a tenth of the keys take 2 s: 4.2, 5.6 and 6.9 batches a second against 22.7, 22.1 and 19.3, in a debug build on a busy machine. 0.4.0 kept about 70%.
- **Cause,** from the code. A slow slot cost 0.3.0 two waits: its write, and the next commit's look. Now it costs five or six. A commit looks at the two slots before it, and after a slow one the log counts as silent, so it looks
  before its write and again after it. The second look also reads the next slot's key. A partition whose record of the end has a slow key is slow in every commit.
- **Not fixed in 0.7.0,** and no change was built. Each of those looks keeps a restore or a lost fence from costing acknowledged nodes, and a slow commit is just when either can have happened. With only the write and one look by each of the next two commits,
  three waits would remain, which is 0.4.0's 70% and short of the script's four fifths. A listing could stand in for the slow key's read on the stand-in store, but a real busy shard would serve that listing too.
- **Fixed by** [the shared log](../shared-log.md#slow-keys)'s third key. Release builds on a busy machine saved 28.9, 15.7 and 35.5 batches a second, against 8.4, 6.5 and 7.6 for 0.7.0. 0.3.0 was not run again.
- **Test.** The script `slow_keys_cut_appends`.

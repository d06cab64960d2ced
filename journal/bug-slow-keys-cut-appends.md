# Slow keys cut the rate of appends (open)

- **Found in** the project's own journal.
- **Shows as** about 70% of 0.3.0's rate while a tenth of the keys take 2 s. That was measured on 0.4.0, and a slow commit now makes one more round of reads.
- **Cause,** from the code. A commit looks at the two slots before it, and after a slow one the log counts as silent, so the looks come before the write and again after it.
- **Not fixed.** Each of those looks keeps a restore or a lost fence from costing acknowledged nodes, and a slow commit is just when either can have happened. No change was tried.
- **Test.** The script `slow_keys_cut_appends`.

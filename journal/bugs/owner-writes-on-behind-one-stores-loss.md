# An owner wrote on after one of several stores had lost a slot

- **Found by** the tester of the core, a model.
- **Showed as** appends that were acknowledged for as long as they came, in a tree that was `corrupt` beyond repair. One of two stores had come back as a copy from a second earlier.
- **Cause.** A commit looked for the two slots before it, which stand only for the earlier slots in their own stores. The witness misses a loss of under 4 s.
- **Fix.** A commit also looks for the last unmerged slot in each store (`confirm_log_through`). The slot just before it does not count, since that may have landed after the loss.
- **Cost.** With N stores, up to N - 1 more reads in each commit, in the same round. None with one store.
- **Left.** The log keeps its hole, and `verify --repair` does not set aside more than two slots behind it. Readers still look for a log's last three slots only. The [ties](copy-synced-over-the-prefix.md) show a parent that is lost so.
- **Test.** The script `owner_writes_on_behind_one_stores_loss`.

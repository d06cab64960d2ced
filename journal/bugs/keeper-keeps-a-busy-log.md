# A keeper that has merged a busy log once can keep it from its owner (open)

- **Found by** the story `a_busy_log_is_merged_once_by_its_owner_and_never_read_for_that`, when a change to the collector, which was not kept, had shifted its history.
- **Shows as** a compact node that reads and merges four full logs in a row, which their owner has in memory. It costs reads, and no answer.
- **Cause.** A keeper leaves a busy log to its owner, unless it has made the last run itself. Then both race for each next merge.
- **Tried.** After its first full run a keeper waited as it does after the owner's, and went on at once only if it had to make the next one too. Where the owner is too small to merge, one merge came up to 2 s later.
  That was part of a larger change to visits and the collector, with which three stories failed. Their names were not recorded, and the fix was not tried alone.
- **Shown** with an owner whose swaps take up to half a second. The keeper read no slot at first. From 45 s after the owner's CPU had been full for a while, it read 22 and 107 of the next 150, in two histories.
- **Test.** `a_keeper_gives_a_busy_log_back_to_its_owner` is expected to fail.

# A commit in a lost fence's place is merged (open)

- **Found by** the simulation's seed 2000006001178.
- **Shows as** a partition that stays `corrupt` after its lost fence has been put back. The error names the next slot as missing, although that is there. The appends from there on cannot be read.
- **Cause.** Something else deletes a new owner's fence, and a commit of the old owner lands in its place. That is never acknowledged, but a merge takes a hole for the log's end, and so merges it.
  The manifest's floor is then past the fence, in the old epoch, and the new owner's slots do not follow it.
- **Not tried.** A merge could stop short of a slot when the record of the log's end names an epoch that begins there.
- **Test.** `a_commit_in_a_lost_fences_place_is_not_merged_before_the_fence_is_put_back`, which is expected to fail.

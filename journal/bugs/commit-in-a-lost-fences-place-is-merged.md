# A commit in a lost fence's place was merged

- **Found by** the simulation's seed 2000006001178, which has had another history since.
- **Showed as** a partition that stayed `corrupt` after its lost fence had been put back. The error named the next slot as missing, although that was there. The appends from there on could not be read.
- **Cause.** Something else deletes a new owner's fence, and a commit of the old owner lands in its place. That is never acknowledged, but a merge takes a hole for the log's end, and so merged it.
  The manifest's floor was then past the fence, in the old epoch, and the new owner's slots did not follow it. A [fence in a lost commit's place](fence-takes-a-lost-slots-place.md) was merged likewise.
- **Fix.** Each merge of a log reads the record of the log's end, beside its slots. Unless that is plainly of the same log, the merge needs a full proof, and fails without one.
  The check is in the job, since an owner merges from its memory and proves nothing first.
- **Cost.** One read for each merge of a log, which is one more round for an owner's. Until the slot is put back, the merge fails about once a second, as one with a lost input does.
  A log whose record is two takeovers past a hole is not merged up to that hole.
- **Left.** A record that is damaged too says nothing, and merges go on. Releases before 0.7.0 make no check.
- **Tests.** `a_commit_in_a_lost_fences_place_is_not_merged_before_the_fence_is_put_back`, `a_fence_in_a_lost_slots_place_is_neither_built_on_nor_merged`.

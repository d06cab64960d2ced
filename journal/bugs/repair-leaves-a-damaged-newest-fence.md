# `verify --repair` left a damaged newest fence, and no backup could be made

- **Found by** a tester of the operator's tools.
- **Showed as** exit 1 from every repair and backup after one bit of the last merged fence had flipped. Deleting the fence cured it.
- **Cause.** The repair wrote the fence only if it was absent.
- **Fix.** It judges the fence as the check does, keeps damaged bytes in `strays/`, and replaces that version with `If-Match`. Reads that are garbled on the way replace nothing.
- **Cost.** None.
- **Test.** `a_repair_writes_a_damaged_newest_fence_again_and_keeps_its_bytes`, `stored/repair_leaves_a_damaged_newest_fence`.

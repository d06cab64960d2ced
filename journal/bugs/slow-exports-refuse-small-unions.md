# Slow exports kept out even a union of one node

**Found by:** the tester of the door, a model, as a lead.

**How it showed.** Sixteen exports whose client did not read held their whole lane.

**Cause.** A union took a place before it knew its size, since it cannot be refused once it has begun.

**Fix.** A union of up to eight ids takes one only if it proves heavy, at the latest before its first byte. [Other callers have places of their own](one-caller-takes-every-place.md).

**Cost.** None. Slow exports of very many callers can still fill the lane, and further exports then get 429.

**Test.** `slow_exports_keep_out_neither_another_caller_nor_a_small_union`.

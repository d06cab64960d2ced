# Scans with a place and scans without waited for each other

**Found by:** the developer of queries, a model, while rerunning `many_long_kinds_memory` after late queries had stopped being refused.

**How it showed.** Of 32 searches on a cold node, none was answered. All ended in 429.

**Cause.** A scan took shared memory for its reads first, and asked for a place afterwards. Those with the places waited for that memory. A refusal after 1.5 s used to break the circle, but a query that proves heavy late now waits for its place.

**Fix.** A scan with no place takes only memory that nobody waits for, and asks for a place if there is none of that.

**Cost.** When slow clients hold all the memory that is lent to sockets, a light scan of over 128 KiB needs a place.

**Test.** `scans_that_wait_for_a_place_hold_nothing_that_those_with_one_need`, and that script.

# One caller took every place, or every share under many names

**Found by:** the testers of 0.3.0 and of the journal, models.

**How it showed.** Beside 32 long counts, another caller's question got 429 for 15 s. A script with 40 names kept another address out 20 times of 20. Slow exports held their lane in the same way.

**Cause.** The engine's lanes knew no callers. The server's pools, its door and its turns for patterns knew only names.

**Fix.** One rule, in `base/callers.rs`, serves the pools and the lanes. It counts a caller by its name and by its origin, which is its token and address. A freed place goes to the caller that has the fewest. The door and the patterns take turns by origin first. A token counts as parsed, and on a node without tokens only as a name, or its spellings would be origins.

**Cost.** Names still gain an eighth, since a person behind the same proxy as a script must get in. Pools grow by a sixteenth, and lanes by three sixteenths or two places. Named callers behind one address with one token count as one against other addresses.

**Test.** The tests of `base/callers.rs`, `a_greedy_caller_leaves_a_place_and_a_wait_for_memory_ends_in_time`, `an_origin_gets_no_more_turns_for_its_many_names`, `an_origin_leaves_a_turn_whatever_its_names`; the scripts `greedy_caller_takes_all_scans` and `caller_names_take_every_share`.

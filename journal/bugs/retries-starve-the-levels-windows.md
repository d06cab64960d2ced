# Tries of put-off work kept new nodes from their spans

**Found by:** a story, `branches_of_a_trunk_that_is_unreadable_for_long_keep_the_levels_manifest_small`, once another fix had changed its timing.

**How it showed.** While a trunk was unreadable, the levels fell over 10 s behind on sound nodes. Paths were right, but slow.

**Cause.** A builder first claimed a try that was due, and then found no room for a window. When tries were due as fast as they ended, a window was cut only by chance.

**Fix.** New work is claimed first. A try needs no room, so it is claimed in the same swap, and neither starves.

**A wrong guess.** One unreadable node seemed to put off a whole branch of joined stretches. Building those one by one made the story pass, but only by changing its timing again: a story of that guess passed without it.

**Cost.** A builder may run a try beside its usual jobs.

**Test.** `tries_of_what_is_put_off_do_not_keep_new_nodes_from_their_spans`, and the story above, unchanged.

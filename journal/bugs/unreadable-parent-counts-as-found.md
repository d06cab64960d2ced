# A parent that could not be looked up counted as found

- **Found by** a model that read the code.
- **Showed as** counts with a child whose parent was lost, in a story, on a node that had first met damage in the parent's partition. They stayed wrong after the damage had gone.
- **Cause.** The check of the [ties](copy-synced-over-the-prefix.md) passes over a lookup that gives `corrupt`, and then remembered that parent with those that it had found.
- **Fix.** It remembers only those that it has found.
- **Cost.** While the damage lasts, each question repeats the lookup.
- **Left.** Meanwhile such a tie shows nothing.
- **Test.** `a_parent_that_could_not_be_looked_up_is_missed_once_it_can`.

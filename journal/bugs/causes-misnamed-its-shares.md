# `causes` said more than its figures mean

**Found by:** a tester of triage, a model.

**How it showed.** "Before 40 of 200 crashes" was said of a fault that came before 140 (`cause_has_a_wrong_share_of_crashes`), and "17% of all nodes" where it was 4.5% (`cause_has_a_wrong_share_of_all_nodes`).

**Cause.** Each crash is given to one cause, and the random nodes are weighted by the crashes' depths. The sentences said neither.

**Fix.** The command and the page say "explains" and "at such depths". The figures stay, since they are the ones by which a cause is chosen, and the first adds up to the sample.

**Cost.** None.

**Test.** Both scripts.

# `newest` is not the later commit where appends overlap (open)

- **Found by** a tester of the core, a model.
- **Shows as** counts that name B as the newest, although a search showed B before A had landed. It takes a slow write of A, in another partition.
- **Cause.** A slot is stamped before it is sent, and counts compare stamps.
- **Why it is not fixed.** Partitions commit with no order between them. When a write lands is known only afterwards, and its slot never changes. A second record of that time would itself land late,
  so a count between the two would still be wrong. Only one order of all commits would do, and that is one log. Appends that do not overlap are ordered rightly.
- **Test.** `queries/newest_is_not_the_commit_that_came_last`, which is expected to fail.

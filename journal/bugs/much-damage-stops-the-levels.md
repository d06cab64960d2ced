# With 64 pieces put off, the levels stop (open)

- **Found in** the project's own journal, as the cost of [putting work off](builder-skips-a-file-that-comes-back.md).
- **Shows as** no spans for new, sound paths while 64 windows each have a run that is missing or damaged. No answer is wrong, the lag shows it, and the levels go on when the files come back.
- **Cause.** Each such window has a claim in the manifest, and no window is cut while there are 64.
- **Rejected on paper; no code was tried.** Giving up the oldest leaves holes after garbled reads, which was the older bug. One claim over many windows makes a job that no memory holds, and that one lost file keeps from ending.
  A higher bound only moves the stop.
- **Tests.** `the_levels_go_on_however_much_is_put_off`, which is expected to fail, and `levels_that_have_put_off_all_they_can_go_on_when_the_files_come_back`.

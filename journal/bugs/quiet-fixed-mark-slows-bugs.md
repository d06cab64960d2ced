# A `fixed` through a quiet night slows every list of bugs

- **Found by** a tester of triage, a model. The fix that lets marks follow rules caused it.
- **Showed as** 19 times the CPU for `bugs`, in a project with 30 rules.
- **Cause.** A mark through a tree that lacks the bug cannot tell under which rules its signature was made. So it keeps every former list, and each crash is grouped by all of them.
- **Not fixed.** Keeping fewer lists could hide a return, and no small safe change was found.
- **Test.** `triage/quiet_fixed_mark_slows_every_list_of_bugs`, which is expected to fail.

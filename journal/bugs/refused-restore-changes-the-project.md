# A refused restore changed the live project

- **Found by** a tester of recovery, a model.
- **Showed as** two unmarked bugs of a live tree that became one known bug, after a restore that exited with 1.
- **Cause.** The rules and marks were restored first, before any look at the name.
- **Fix.** They are restored after the files, and after another look at the name, just before the tree is published.
- **Cost.** One read. A tree that is created between that look and the publishing still gets them.
- **Tried or weighed.** Restoring them after the publishing closes that gap, but the tree would answer without its rules, and for good if the command then died.
- **Tests.** The script `recovery/refused_restore_changes_the_live_project`.

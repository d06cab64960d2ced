# `restore --all` took the rules of 0.8.0 from an old backup

- **Found by** a tester of recovery, a model.
- **Showed as** one bug shown as two after a restore, since a rule was missing.
- **Cause.** Those rules have no time, so the first list that is restored stays. The alphabet decided, and put a dropped tree first.
- **Fix.** The newest backup is restored first. The finder proposed the records' versions, but each backup counts its own. An operator who restores an old tree by name first still gets its list.
- **Cost.** One read for each tree.
- **Test.** The script `recovery/restore_all_loses_a_rule_of_0_8_0`.

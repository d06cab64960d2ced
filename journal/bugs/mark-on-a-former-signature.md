# A first mark on a former signature did nothing

**Found by** a tester of triage, a model: `triage/fixed_mark_on_a_former_signature_does_nothing`. The gate passed the bug's return. The same held for a signature that 0.8.0 had printed.

**Cause.** Earlier rules were known only from earlier marks.

**Fix.** The project keeps the replaced entries of its last 64 changes of rules, which needs no new format. A signature that the tree lacks is sought under each earlier list and under 0.8.0's steps, and the mark gets those that fit.
If none fits, as on a quiet night, a `fixed` gets all of them. Refusing it would have broken marking through such a night.

**Cost.** Such a mark scans the tree once more. One that fits nothing has each later crash matched against all those lists; a crash is masked only once for lists that do the same to it.

**Tests.** The script, `marks::a_first_mark_may_name_a_signature_of_any_earlier_rules` and `or_one_of_an_earlier_release`.

**The fix caused a bug,** which a tester, a model, found within minutes: `triage/mark_on_a_gone_bug_goes_to_a_new_one`. Under `--keep 'HTTP 5\d\d'`, the signature of a 404 that is gone is also the former one of a new 500, which got its mark. I had seen the ambiguity, and wrongly trusted the named tree.
Now rules from which the bug may have been split give no status. Through them a `fixed` only shows returns, some of which are false alarms. Test: `marks::a_mark_on_a_part_that_is_gone_excuses_no_other_part`.

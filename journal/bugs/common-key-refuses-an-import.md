# An import was refused if its first key named over a million nodes

- **Found by** the tester of [the fix that caused it](export-with-other-ids-doubles.md), a model.
- **Showed as** exit 1, also for the second run of the import that had brought those nodes.
- **Cause.** The lookup that serves to find a twin and to warn of shared keys gave `too_large`, which ended the command. `copy-paths` made the same call.
- **Fix.** That answer means that keys are shared, and that no twin can be found.
- **Cost.** Such a file is treated like one without keys: if 0.4.0 imported its nodes under other ids, they are saved again.
- **Test.** The script `export_with_a_common_key_is_refused`.

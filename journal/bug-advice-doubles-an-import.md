# The advice of a new refusal doubled an import

- **Found by** a tester of the fixes, a model.
- **Showed as** every node twice. An earlier release had misread the file, the new one refused it and named `--null` or `--quoting`, and with that it had other nodes.
- **Cause.** A regression of the refusals of [doubled signs](bug-doubled-signs-are-imported.md) and [missing values](bug-missing-values-become-events.md). Earlier readings were looked for only under the same options.
- **Fix.** The reading without those two options is one more earlier reading. A tree that has it refuses the file.
- **Cost.** A file in which either option changes a cell is gathered four times in the place of once.
- **Tests.** `a_file_that_was_imported_without_its_option_is_refused_with_it`; the script `advice_after_an_upgrade_doubles_an_import`.

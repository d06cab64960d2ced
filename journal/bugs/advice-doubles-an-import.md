# The advice of a new refusal doubled an import

- **Found by** a tester of the fixes, a model.
- **Showed as** every node twice. An earlier release had misread the file, the new one refused it and named `--null` or `--quoting`, and with that it had other nodes.
- **Cause.** A regression of the refusals of [doubled signs](doubled-signs-are-imported.md) and [missing values](missing-values-become-events.md). Earlier readings were looked for only under the same options.
- **Fix.** The reading without those two options is one more earlier reading. A tree that has it refuses the file.
- **Cost.** A file in which either option changes a cell is gathered four times in the place of once.
- **Tests.** `a_file_that_was_imported_without_its_option_is_refused_with_it`; the script `advice_after_an_upgrade_doubles_an_import`.
- **The first fix was too narrow,** as the next tester of the clients, a model, showed. It left out both options at once, so a tree that had the file with only one was doubled (`second_option_doubles_an_import`).
  And it had no reading for `--quoting none` (`quoting_none_doubles_an_import`). Now each option is left out alone and with the other, and `--quoting postgres` also looks for the quotes that the default takes off.
  A file is gathered up to nine times. The other readings go cell by cell, so they miss one in which quotes joined cells or lines.

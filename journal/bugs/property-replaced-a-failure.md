# A property's name replaced the crash beside it

**Found by** testers of the gate, which were models.

**How it showed.** A sanitizer's report in `stderr`, or a fatal line after a failed assertion, was lost to the name. One error line after two properties lost the names.

**Cause.** The text was either the name or the failure, and the choice went by the names of fields.

**Fix.** The text has both. Every field's value is looked at.

**Wrong guesses.** None.

**Cost.** A property's message that reads like an error now counts, and splits the bug if it varies.

**Tests.** `pairs/property_replaces_a_failure.txt`.

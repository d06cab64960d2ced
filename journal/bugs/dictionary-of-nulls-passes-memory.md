# A dictionary of nulls in a `kind` column passed `--memory`

- **Found by** a tester of the fixes, a model.
- **Showed as** 510 MiB on a node of 256 MiB, from four appends of 2 MB.
- **Cause.** A regression of the check for a `kind` beside null `events`. `logical_nulls` makes a bitmap for all of a dictionary's values, and a null array can claim 2^31 in no bytes.
- **Fix.** A column whose type holds only nulls is passed over, and others go by their own validity.
- **Cost.** A valid key that points to a null value counts as a kind, and is refused beside null `events`.
- **Test.** `clients/dictionary_of_nulls_passes_memory`.

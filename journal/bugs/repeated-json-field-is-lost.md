# Of a JSON field that comes twice, the first is dropped

**Found by:** trials of public reports, by a model.

**How it showed.** A line with two `key` fields imported under the second.

**Cause.** Fields were read into a map.

**Fix.** They are read into a list, so two values for one name are refused as two columns are.

**Cost.** None.

**Test.** `json_keeps_nan_and_drops_no_field`; the script `json_repeated_field_is_lost`.

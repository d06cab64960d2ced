# NaN in a body is lost, and refused in a JSON array

**Found by:** trials of public reports, by a model.

**How it showed.** NaN and infinities in a Parquet struct became `null`, a bare NaN in JSON became an empty body, and an array with NaN was refused.

**Cause.** Arrow's encoder writes `null` for them. A bare NaN was taken for missing in every column. An array's items were parsed strictly to find their ends.

**Fix.** They are written as Python spells them. A bare NaN is a body wherever the row can have one. An item's end is found by its braces.

**Cost.** Such a file now has other nodes than before, so a tree that has imported it [refuses it](import-after-0-4-0-doubles.md).

**Test.** `json_keeps_nan_and_drops_no_field` and `nested_bodies_keep_what_json_has_no_word_for`; the scripts `nan_in_a_body_is_lost` and `json_array_refuses_nan`.

# A VARIANT body is saved as its encoding

**Found by:** trials of public reports, by a model.

**How it showed.** The body became a struct of `metadata` and `value`, in hex.

**Cause.** The group's logical type was not looked at.

**Fix.** A VARIANT at any depth of a column that is read refuses the file, and the message advises a cast to JSON.

**Cost.** None.

**Test.** The script `parquet_variant_body_is_garbled`.

# Of joined Parquet files only the first is imported

**Found by:** trials of public reports, by a model.

**How it showed.** `cat` of two parts of one layout imported one, with status 0.

**Cause.** The last footer's offsets fitted the first part, and nothing looked at the bytes that it did not describe.

**Fix.** A `PAR1` between the described bytes and the footer refuses the file. Refusing any gap would refuse writers that leave out a Bloom filter's length.

**Cost.** None.

**Test.** `files_that_were_joined_are_refused`; the script `joined_parquet_loses_parts`.

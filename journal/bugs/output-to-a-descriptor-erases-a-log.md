# `-o /dev/fd/1` replaces the file behind it

**Found by:** trials of public reports, by a model.

**How it showed.** The log that standard output led to lost its other lines.

**Cause.** The descriptor's link was followed to the file, and the draft was renamed over that.

**Fix.** Links are followed one at a time, and stop at a descriptor. Our own is duplicated, and another process's is appended to.

**Cost.** Such output cannot appear whole or not at all, as with `-o -`.

**Test.** `a_descriptor_is_written_to_and_its_file_is_not_replaced`; the script `output_to_descriptor_erases_log`.

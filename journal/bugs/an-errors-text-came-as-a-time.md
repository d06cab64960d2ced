# An error's text came as a time

**Found by:** a model that tested 0.10.0.

**How it showed.** `to_timestamp_millis(time)` of nanoseconds gave "ERROR: Cast error: …" in each cell, and `rootline sql` exited with 0.

**Cause.** Arrow's formatter writes its errors as values, in the server's JSON and in the command's CSV.

**Fix.** The query fails if its answer has a time that cannot be written, also within a list. The check comes before any format is chosen, so it covers every client.

**Cost.** Times that are not in nanoseconds are formatted once more. `committed` is among them.

**Test.** `a_value_that_cannot_be_given_is_an_error`.

# `--quoting spark` drops backslashes

**Found by:** the tester of the clients, a model.

**How it showed.** `"C:\temp\new.txt"` was saved as `C:tempnew.txt`, from a file that escapes only its quotes.

**Cause.** The parser takes a backslash for an escape before any byte.

**Fix.** Inside quotes, one that comes before no quote, backslash or line end is refused.

**Cost.** Such a file must be written again. One whose only backslashes stand in pairs is read as Spark means it, as the option asks.

**Tests.** `quoting_drops_no_quote_and_no_backslash_that_may_be_text`; the script `escaped_quotes_cost_every_backslash`.

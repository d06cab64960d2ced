# A grown export with 7,000 twins is refused

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** The import into a tree of 0.8.0 gave up, with a message that was false.

**Cause.** The [matching](../telling-twins-apart.md) compared each twin with each.

**Fix.** A history that the larger side has once fixes the only place for all above it. The message names the limit.

**Cost.** Thousands of twins without any such history can still be refused.

**Tests.** `many_twins_that_differ_further_down_are_not_compared_each_with_each`. The script is `grown_export_of_many_twins_is_refused`.

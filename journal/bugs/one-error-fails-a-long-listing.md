# One failed page ended a long listing

**Found by** the tester of the operator's tools, a model.

**How it showed.** One 503 on the 90th of 100 pages of delete markers failed a backup.

**Cause.** The library's stream ends at an error and does not show its token. So the engine began again at the last key, with 7 s to catch up.

**Fix.** The HTTP client, which has the token, asks again for a later page that fails or stalls.

**Cost.** Throttling of such a page is answered by that request's pauses, and not counted in the metrics unless it lasts.

**Tests.** `a_page_is_asked_for_again_while_that_may_help`; the script `one_error_fails_a_long_listing`.

**On the way.** Giving the new walk its own deadlines would pass the script, but a walk with an error in every thousand pages would never end.

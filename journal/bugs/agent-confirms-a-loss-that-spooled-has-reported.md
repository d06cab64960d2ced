# `saved` was ok after a wait for `spooled` had reported a loss

**Found by** a tester, which is a model, with a restore under load.

**How it showed.** A worker waited for `spooled` after each step. After a restore one such wait failed, and the worker sent that step again, as the C header told it to. Its last wait, for `saved`, was ok, and the tree lacked 8 of its 10 lines.

**Cause.** A loss failed one wait of either kind, like a refusal. But a loss reaches back past the last `spooled`.

**Fix.** A stretch keeps its lost numbers until a wait for `saved` ends it. That wait fails if one of them has not been sent again.

**Cost.** A stretch knows only the range of its numbers, since a set would grow without bound among many workers. So another worker's missing line in that range can fail the wait too, once.

**Test.** `a_loss_that_a_wait_for_spooled_has_reported_fails_saved_too_unless_it_is_made_good`.

# One upload that a proxy had cut ended a writer

**Found by** a tester, a model, with `half_closed_upload_ends_a_writer`.

**Cause.** Every error in reading a body became the final `bad_request`.

**Fix.** Only bad framing does. A body that ends early gets 503.

**Test.** `slow_clients::a_body_that_ends_early_may_be_sent_again_and_one_that_is_badly_framed_may_not`.

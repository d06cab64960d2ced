# A slow store acknowledged nothing

- **Found by** the tester of the log's changes, a model. It came with the reads after a commit, and was never released.
- **Showed as** appends and their resends timing out while each request took 5.5 s.
- **Cause.** A command on a quiet log takes four rounds, and had 20 s. A resend that found its batch committed made a whole commit of its own before it said so.
- **Fix.** A command has 28 s, counted once for all its attempts. Such a resend only looks, in one round, whether a drop or a restore has undone the commit. It need not prove ownership, since the batch is durable whoever owns the log.
- **Cost.** A stuck command is refused 8 s later.
- **Test.** `each_append_or_its_resend_is_acknowledged_on_a_store_that_takes_nearly_its_deadline`; the script `slow_store_acknowledges_nothing`.

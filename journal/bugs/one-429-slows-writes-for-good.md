# One 429 slowed every name until a restart

- **Found by** the review of the code, a model, as a lead.
- **Cause.** Any 429 on a write was taken, for good, to show a limit of one write a second to a name. A gateway or a quota gives the same reply.
- **Fix.** What a 429 has taught lapses after a minute with no other.
- **Cost.** A store with that limit, under an endpoint that is not known for it, refuses about one write a minute of each node, which is repeated 1.1 s later.
- **Test.** `one_429_slows_writes_for_a_minute_and_not_for_good`.

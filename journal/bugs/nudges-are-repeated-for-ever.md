# On a slow store, nudges were repeated for ever

- **Found by** a developer, a model, while counting the requests of a thousand small trees.
- **Showed as** a cluster with no work that never fell quiet, with 300 trees on a store that takes 2 s for each request.
- **Cause.** A message names up to 256 trees, whose descriptors are read 32 at a time. Its sender gave up after 10 s, and sent all of it again.
- **Fix.** The receiver begins no read after 2 s, and answers that the rest was not taken on.
- **Cost.** None.
- **Test.** `nudges_about_many_trees_end_on_a_store_that_takes_seconds_for_each_request`.

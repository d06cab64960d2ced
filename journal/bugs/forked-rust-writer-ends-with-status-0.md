# A forked child's Rust writer loses nodes with status 0

**Found by:** a reading of the Rust writer for the Python writer's mistakes, by a model.

**How it showed.** It was not run. A child that was forked after its parent's first append would skip the check at exit, also for writers of its own.

**Cause.** The check belonged to the first process that had appended.

**Fix.** The count of writers with unsaved nodes names its process, and a child begins its own.

**Cost.** None.

**Test.** `a_forked_child_answers_for_its_own_writers_only`, which stands in another process id for the fork.

The other mistakes are not there: `close` consumes the writer, a failure stays, and a node is numbered and queued under one lock with no await.

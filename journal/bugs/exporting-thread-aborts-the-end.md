# A daemon thread that read an export aborted Python at its end

**Found by:** a tester of the clients, a model.

**How it showed.** The program died of SIGABRT at its last line, in up to 8 runs of 20.

**Cause.** Arrow calls the export's generator, so its waits lie inside Arrow. They counted as [rests](reading-threads-abort-the-end.md), but each one ends, and Python then ends the thread through Arrow's frames.

**Fix.** Once the exit hooks have run, such a thread takes one long sleep in place of its next rest, and the end waits for that.

**A bug in that fix.** The same tester had Arrow's scanner read ahead on a thread of Arrow's own. That aborted as before, but now after 30 s, since C's `exit` joined the sleeper.
Such a thread, which has no Python frame below the generator, now gets an error in place of the sleep. A quiet end would pass a cut export for a whole one.

**Cost.** A program that leaves an export unfinished on another thread can take 2 s longer to end.

**Tests.** `test_threads_that_read_exports_do_not_abort_a_slow_end_of_python`; the scripts `end_during_a_daemons_export_aborts` and `end_after_the_head_of_an_export_aborts`, by hand.

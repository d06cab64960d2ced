# A panic in a query's compute job ended the process

- **Found in** the project's own journal. No input is known that causes one.
- **Cause.** The server marked a connection's task as contained, and the engine had a second mark for jobs. Only the engine's passed to child tasks and compute jobs.
- **Fix.** There is one mark. It also passes to shared reads, whose callers get a retryable error, and the task that sends a path has it.
- **Cost.** None.
- **Test.** `a_requests_compute_jobs_and_shared_reads_are_contained_as_it_is`, `a_panic_ends_the_process_unless_it_is_one_requests`.

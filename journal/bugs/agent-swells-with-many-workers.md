# Many workers swelled or stalled the agent

**Found by** a tester, which is a model. The long lines were its lead, from reading.

| how it showed | cause | fix | test |
|---|---|---|---|
| With 2,000 blocked workers, the agent took 1,378 MiB | Each read and parsed 256 KiB before it asked for room | A connection reads 8 KiB at once. Wider reads and longer lines take permits | `only_a_few_of_many_busy_connections_have_wide_buffers`, and `tests/repro/agent/blocked_workers_swell_the_agent.py` |
| Under `ulimit -n 1024`, 600 workers stalled all waits | Each took two descriptors, and none was kept for the spool | Each takes one, 128 are kept back, and a low limit is named | `a_low_limit_on_open_files_is_named_and_only_makes_the_next_worker_wait` |
| A full `refused.jsonl` blocked a worker without refusals | One flag stood for three limits | A connection is held for its own burden, and only while it has that | `workers_that_are_blocked_for_their_refusals_hold_up_no_other`, `a_worker_whose_parent_never_comes_holds_up_no_other` |
| Eight blocked workers stopped all long lines | They were held with a permit in hand | A hold begins only between lines | the first of those two |

**Left.** A connection that reaches 1,024 unanswered waits in the read that ends a long line keeps its permit until a wait is answered. That is by reading.

# A very slow store opened no stream in time

**Found by** the tester of [the record of a log's end](last-slots-lost-with-their-owner.md), whose fix caused it.

**It showed** while every request to the store took 5.5 s. None of ten tries opened or sealed a stream within a client's 30 s, where 0.4.0 managed six of eight.

**Cause.** A quiet log's commit takes four rounds, and the descriptor and shared reads add one or two. Only an append outlived its request, so an opening or a seal started again with each try.

**Fix.** Both outlive their requests. A seal's retry takes the outcome as an append's does. An opening has no name, and its retry goes to the next partition. So a node gives an opening whose caller has left to the next caller
in that tree, whichever partition that asked for, and to no other. Both first look at the descriptor, the log and the witness.

**Not tried:** fewer rounds. Each of the four keeps a restore or a lost fence from costing acknowledged nodes.

**Cost.** Such a store still takes a second try, and one more for each further ingest node that the tries go round. A partition's first takeover and commit take some 20 rounds, which is five tries.

**Tests.** `streams_are_opened_and_sealed_on_a_store_that_takes_nearly_its_deadline`, `an_abandoned_opening_goes_to_one_caller_and_to_none_after_a_restore`; the script `slow_store_opens_no_stream`, by hand.

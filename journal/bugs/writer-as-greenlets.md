# Under gevent a writer runs in forked children, and cannot save at three endings

**Found by:** a tester of the clients, a model.

**How it showed.** A forked worker repeated its parent's hand-overs and took its acknowledgements. C's `exit` and a SIGTERM handler saved 0 of 500 nodes. A destructor's node was lost with status 0.

**Cause.** The writer's threads were greenlets.

**Fix.** They are [real threads](../python-under-gevent.md). That also mends a writer from the thread pool of gevent, which the tester gave as a lead.

**Cost.** Listed there.

**Tests.** `test_gevent.py`. The scripts are `c_exit_under_gevent_loses_nodes`, `handler_under_gevent_cannot_save`, `destructor_under_gevent_loses_its_node`, `fork_under_gevent_repeats_hand_overs` and `fork_under_gevent_takes_the_parents_replies`.

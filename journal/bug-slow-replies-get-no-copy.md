# Replies that trickle get no copy (open)

- **Found by** the tester of [the fix for slow links](bug-small-transfers-on-a-slow-link.md), which caused it.
- **Shows as** paths that take 8 s or get no answer in 15 s, when one reply of the store in ten comes at 1 kB/s. 0.5.0 took 0.2 s at worst.
- **Cause,** as the finder read it. Only one read of a node whose body has begun may have a copy, and it keeps that right until it ends. If its copy is slow too, neither it nor any other gets one.
- **Not tried:** to give the right up after a while, or to apply the rule only while most bodies are slow.
- **Test.** The script `slow_replies_get_no_copy`, which is expected to fail.

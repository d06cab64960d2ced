# Replies that trickled got no copy

- **Found by** the tester of [the fix for slow links](small-transfers-on-a-slow-link.md), which caused it.
- **Showed as** paths that took 8 s or got no answer in 15 s, when one reply of the store in ten came at 1 kB/s. 0.5.0 took 0.2 s at worst.
- **Cause.** Only one read of a node whose body had begun could have a copy, and it kept that right until it ended. If its copy was slow too, neither it nor any other got one.
- **Fix.** Such a copy is on trial for half a second, and is dropped unless it is four times as fast. A node has one trial at a time, and each success earns four more beside it. So bad connections
  get all the copies that they need, and a slow link, where no trial succeeds, still carries one.
- **What failed.** A read that was slow on every connection took the one turn again each time. After a failed trial a read now leaves it to others for as long as its body has been arriving.
- **Found on the way.** A read whose body always broke off after some seconds was repeated for ever, since its 280 s counted from the last attempt.
- **Cost.** A failed trial costs its connection. A second connection that is less than four times as fast is not used, unless it finishes within the trial.
- **Tests.** `a_read_on_a_slow_connection_gets_copies_until_one_is_on_a_sound_one`, `a_read_whose_body_always_breaks_off_is_given_up`; the script `slow_replies_get_no_copy`.

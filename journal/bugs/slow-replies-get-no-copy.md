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

## The script failed by chance

It failed once in CI, with paths of 8.6, 9.6, 14.1 and over 16 s. In runs that passed, the slowest took 1, 2 or 4 s, to the tenth.

- **Cause.** The wait for a slow body's next hedge doubled, so only five came in 15 s. Each is slow with a chance of a fifth, and a run has some 70 slow reads, so by calculation about one run in fifty fails on any machine. It is worse if the read has made its link look full: then four hedges come, and other reads wait behind it. That fits the four slow paths.
- **Fix.** The wait grows by a quarter. That gives about fourteen hedges in 15 s, and six on a link that looks full.
- **Cost.** A read that is slow on every connection gets up to three times as many hedges, within the same budget. On a full link they are still 2.5 s apart.
- **Left.** Six slow connections in a row still exceed 15 s on a link that looks full.
- **Test.** `a_read_that_meets_many_slow_connections_in_a_row_ends_within_15_s`.

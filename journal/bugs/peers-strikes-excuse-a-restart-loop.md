# The peers' earlier strikes excuse a restart loop (open)

- **Found by** the last checker, a model, in the recorder's `roster`.
- **Shows as** appends that paused for 7.4 s, where 5 are allowed, on a very busy machine. No answer was wrong. 0.6.0 gives the looping node work too.
- **Cause,** as its finder read it. `seat_newcomers` excuses the strikes that every peer has, as after a restart of the whole cluster. Strikes last for 10 minutes, so unrelated ones excuse as many lives.
- **Not tried.** It was found too late for a change to the coordinator.
- **Test.** `stops/peers_strikes_excuse_a_restart_loop`, which is expected to fail.

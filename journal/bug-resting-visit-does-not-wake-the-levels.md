# A nudge that reaches a resting visit does not wake the levels (open)

- **Found by** a seed of the simulation with a replica's lag, under a change to the collector that was not kept. In today's code it was read, and not run.
- **Showed as** levels that lagged for good. No answer is wrong.
- **Cause.** A new visit to a partition leads to one to the levels, and some nudges are sent only for that, as after a late write among the levels' files.
  A visit that waits out `--replica-lag` takes the nudge instead, and asks for the levels only when the log's floor moves. So they wait for the next merge or the next visit.
- **Tried.** A resting visit that got news asked for the levels too.
  That was part of a larger change to visits and the collector, with which three stories failed. Their names were not recorded, and the fix was not tried alone.
- **Test.** None: the simulation's seeds run without a lag.

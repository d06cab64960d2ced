# The levels lacked the spans of a file that was missing for a while

- **Found by** the simulation's seeds that lose objects, and then by the recorder's `loss.py`.
- **Showed as** `damaged level: rows are missing` after a lost data file had been put back, or after reads had been garbled for over five minutes. No answer was wrong.
- **Cause.** A builder left out the nodes that it could not read, so that one damaged file would not stop the levels, and kept no note of them.
- **Fix.** `levels/put_off.rs`. Slots whose marks cannot be read stay untaken, a list that cannot be read stays, and nodes whose spans cannot be built go into a new list. Each gets a claim that no member
  holds, so the schedule passes over it, and is tried again at least once a minute. An upper level no longer writes a hole for a span whose parts are put off.
- **What failed.** At first the lowest level's tries went first. They were always due again, so the lists above were never tried, and grew in number. Now the oldest goes first.
- **The exits in `loss.py`.** A partition's lost manifest stops every node that had read it, as a restore does: five in each such episode. No other exit showed in 16 episodes, which passed.
- **Rejected on paper.** Failing the job stops all building for one lost file. A new field needs a new format. A note in memory dies with its node, and two builders would pass a list back and forth.
- **Cost.** A tree that stays damaged is never idle, and its lag rises. [With 64 pieces put off, its levels stop.](much-damage-stops-the-levels.md) Until the next try, `verify` counts the spans as not built yet.
  A builder of 0.5.0 or earlier revokes such a claim and leaves the hole, which `verify --repair` fills, as it does those that are there already.
- **Left.** A merge of a level's own table still drops a file of rows that is missing, or unreadable for five minutes. That needs `verify --repair`, like any damage to the levels' files.
- **Tests.** In `stories/levels.rs`, the four from `garbled_reads_that_outlast_a_builders_patience_leave_no_hole_in_the_levels` on; the script `builder_skips_a_file_that_comes_back`.
  The seeds that lose objects no longer repair the levels. Two stories of `repairs.rs` need such holes, and get them from a repair that meets the damage.

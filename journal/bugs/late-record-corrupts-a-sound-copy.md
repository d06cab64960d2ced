# A late record of acknowledgements made a sound replica `corrupt`

- **Found by** a tester of the core, a model.
- **Showed as** trees that needed `recover` after three of five failovers under load.
- **Cause.** A write that overlaps another takes an idle key. A replica from long before has that key unchanged, so it took a record that vouched for slots which it lacked.
- **Fix.** A record names the end that each key had when it was sent. If another key is there with a lower end, the record is late and counts as a blank. Keys are not read at one moment, so a second reading decides.
- **What the fix needed.** Such a record no longer reports a loss, so its append should not be acknowledged. A second look follows a record that is slow, follows a refused one, or begins a key's turn. At first I left out the refusal, and the story got an acknowledgement through a repeat. A look after every repeat cost a waiting writer too much.
- **Left.** A prompt record beside another gets no second look, which would be a third round for most commits under load. Its slot was found in the old store just before, so its client is where a slow reply would have left it. A replica that has the newest confirmed record still takes the next, [as it must](record-overtaken-by-a-failover.md).
- **Not chosen.** To name only the newest key. Three late writes in a row then vouch for each other.
- **Cost.** A few bytes in each record. A slow record is followed by one more read.
- **Tests.** `a_record_that_lands_in_a_copy_from_commits_ago_acknowledges_nothing_and_leaves_it_sound`; the script `log/slow_record_makes_a_failover_corrupt`.

# A recovery gave up other writers' sound nodes behind a gap

- **Found by** the developer of the recovery's fixes, a model. The manual had always said so.
- **Showed as** a 404 for a node whose whole path was stored, after both copies of an earlier slot of its partition were lost.
- **Cause.** A partition's pieces have consecutive numbers, so a recovery could only end it.
- **Fix.** It [writes the surviving nodes as a new epoch](../keeping-what-survives.md).
- **Cost.** It reads the pieces behind the loss twice, and writes the survivors twice.
- **Tests.** The stories in `survivors.rs`; the script `recovery/recover_gives_up_another_stream_behind_a_gap`.
- **Still open.** The rest of a stream that has lost a node is given up: `recovery/recover_gives_up_the_rest_of_a_stream`.

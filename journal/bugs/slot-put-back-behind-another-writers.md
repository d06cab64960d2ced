# A slot was put back behind another writer's

- **Found by** a model that read the code.
- **Showed as** a stray behind a successor's fence, in a story. No answer was wrong.
- **Cause.** An owner that [puts slots back](slots-put-back-behind-a-gap.md) took any object under a slot's number for its own.
- **Fix.** A slot of another epoch counts as a gap, and nothing is put back behind it.
- **Test.** `no_slot_is_put_back_behind_another_writers`.

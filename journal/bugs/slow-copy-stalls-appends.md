# One slow copy of a slot stalled every append

**Found by.** A tester of owners, a model.

**How it showed.** With one key taking 5 s, all of an owner's appends waited 10 s.

**Cause.** The look beside a commit read the copies of an earlier slot one after the other.

**Fix.** It also reads the other copy once the first has taken 250 ms, the time that a write already gave an overtaken key.

**Tests.** Script `owners/one_slow_copy_of_a_slot_stalls_appends`.

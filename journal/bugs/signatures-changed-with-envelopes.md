# An envelope changed a signature

**Found by** testers of the gate, which were models.

**How it showed.** Colours within JSON, one plain line among JSON Lines, or a container's name before gdb's frames hid the frames, and bugs merged.

**Cause.** Each envelope was taken off in one place, once, and only if every line had it.

**Fix.** All are taken off line by line, until nothing changes.

**Wrong guesses.** That an indent can wait until last. It hid the prefixes behind it.

**Cost.** A log's times are no longer in its text, so such bugs get new signatures. A tag such as `[worker-1]` stays if there are no frames behind it, since it may name the bug.

**Tests.** `no_envelope_and_no_pair_of_them_changes_a_text`, with 14 envelopes.

# Signatures dropped the frames that no reader knew

**Found by** testers of the gate, which were models.

**How it showed.** All crashes of one signal were one bug under lldb, Valgrind, glog or glibc's `backtrace`, and without symbols. The gate passed new ones.

**Cause.** A reader that found no function gave a text without one.

**Fix.** Frames are known by their look, and each stack adds to the text. See [the design](../signatures-in-doubt.md).

**Wrong guesses.** That the innermost frame of an unknown form can be trusted, and that a line which begins like a frame was understood.

**Cost.** Without symbols, each way to a bug is a bug.

**Tests.** `pairs/frames_of_real_tools_are_dropped.txt` and `pairs/frames_of_unknown_forms_are_dropped.txt`.

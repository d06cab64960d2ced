# Two bugs in one function were one

**Found by** testers of the gate, which were models.

**How it showed.** Two lines of one function, two overloads and two cases of one Go test each shared a signature.

**Cause.** A text had no line and no parameters, so that it would outlast edits.

**Fix.** It has both. A comparison and a mark follow a bug that [seems to have moved](../signatures-in-doubt.md#lines).

**Wrong guesses.** That the signature itself could keep its value across edits. It is a function of one report, and must differ for two lines.

**Cost.** Most bugs with a trace get a new signature. One bug that fails on several lines is several. A twin that replaces a bug overnight still passes (`twin_that_replaces_a_bug_is_taken_for_it`).

**Tests.** The pairs named "two lines of", and the stories in `renamed_bugs.rs`.

# Signatures put two bugs in one place

**Found by** a tester of triage, a model.

**How it showed.** Bugs were placed in an idle thread (`segfault_is_placed_in_an_idle_thread`), in a lambda or a helper that they share (`shared_place_merges_bugs`), or nowhere (`deadlocks_of_go_are_merged`). Every timeout of `go test` was in `main.main`.

**Cause.** The place was the name of the first frame that is the program's, with a compiler's numbers masked.

**Fix.** `faulthandler`'s current thread counts. A lambda keeps its number, or under GCC its line. A helper comes with its caller, but `check` and `die` only if their message names no condition. A deadlock has all blocked functions, except those that wait for their own goroutines.

**Wrong guesses.** GCC does not call every lambda `operator()`: one outside a function is `bugs::{lambda()#1}::operator()`, which was cut at the bracket. `assert(ok)` is no sign of a helper, since ordinary functions have it too.

**Python and JavaScript** came last (`nameless_functions_are_merged`). Their nameless functions now keep their line. I had held that back, since an edit above a test's callback renames its bug.
But that costs a look, and the merge hid a bug. The statement would survive edits, but JavaScript's frames lack it, and so do Python's when the source is not there.

**Cost.** An edit above a lambda can rename its bug, which then shows as new.

**Tests.** Those scripts, and `signature/reports/alike.txt`, which has each text before and after.

# The gate passed new bugs in common idioms

**Found by** a tester of the new signatures, which was a model. It wrote and labelled the programs in [`idioms.py`](../signatures/idioms.py).

**How it showed.** Two bugs with different frames had one text:

| report | cause | fix |
|---|---|---|
| any error of `anyhow`, if libc has its debugging package | JavaScript's reader took libc's last frame, and so counted as having explained the stack | The readers do not see the places of C's frames in Rust's backtrace |
| such an error, unwrapped | Only the panic's stack counted | A stack within a panic's message counts too |
| two callers of a crate, a module of Go or a library of Java | Only the readers of scripts knew packages | `stacks/packages.rs` adds the caller |
| Elixir, Erlang, ExUnit, Minitest, `node:test` | Their frames looked like messages, or like nothing | They have a look |
| `on_sigterm`, or a crash after an interrupt | One such word anywhere took all lines away | Only whole names count, and another crash keeps its line |
| a recursion under Valgrind | Twelve equal frames were taken for an overflow | Not if Valgrind names another error, or the program has aborted |
| `__apply` | Any such name was libc's | It is the program's if its folder is |
| `invariant(ok)` in C | Any assertion was taken to name its bug | Not one of a bare argument |
| a hang under `faulthandler` | Only the main thread counted | All do |

**Measured.** Of 244 bugs, 78 shared a text before and 28 after; 15 were split before and 2 after. These are the reports that the fixes were written with, and each second batch of tools found new merges, so the next will too.
Of the 28, 14 have no frame that differs, or are one bug in two wrappings. The others are in `triage/gate_passes_what_differs_in_later_frames.py`.
The texts of 2,718 reports of `reports_of_tools.py` did not change.

**Wrong guess.** That any function with two underscores only serves its caller. Fortran names all functions of modules so.

**Cost.** A bug within a package is one bug for each function that calls it, as it was in Python. That includes a system under test that is a dependency of its harness. A `known` of 0.10.0 on it follows only to the callers that the marked tree or the baseline has.

**Tests.** `pairs/frames_of_common_idioms_are_dropped.txt` and `pairs/caller_of_a_package_is_dropped.txt`.

# Signatures lost a child's crash, and the later lines of a message

**Found by** a tester of triage, a model. All of them are in 0.8.0 too, and in each the gate passed a new bug.

| script | cause | fix |
|---|---|---|
| `harness_hides_its_childs_crash` | The child's report passed for a handled exception, so only `CalledProcessError` was left | What precedes that error, or Node's `Command failed`, is read as a report of its own |
| `go_test_loses_its_message` | Only the lines that touch `--- FAIL` counted | One pass gives each line to the test that was last named |
| `recovered_panic_is_placed_in_its_handler` | The first frame was the function that logged the stack | The frames below `panic(` come first |
| `second_line_of_a_message_is_dropped` | A message went on only after a colon | Where its end is known, its later lines are judged as a log's closing lines are |
| `anonymous_classes_of_java_are_merged` | A number after `$` was kept only for a lambda | It is kept unless the class was made at run time |
| `messages_after_a_difference_are_merged` | `unittest`'s `msg` comes after the difference, and a leak was placed in `xmalloc` | That message counts, and an allocator comes with its caller |

**What failed.** Go's second panic, which is indented like a message's second line, became a part of the text. The corpus showed it. Of testify's lines only `Error` and `Messages` count, since its differences vary.
A Rust message with no note or backtrace after it has no known end, and keeps only its beginning.

**Cost.** A sentence that varies below a message splits its bug. The 41 bugs of [real_reports.py](../signatures/real_reports.py) have 47 signatures before and after.

**Tests.** Those scripts, and `signature/reports/alike.txt`.

## What a second test found

The same tester attacked these fixes with 29 real programs.

- **A new merge.** A log's line `1) connect` made a handled error pass for a failed test, and Node's fatal one was then left out. An error after which Node names its version now always counts.
- **New splits, mended.** An ordinary line no longer counts after Node's fatal error or a segmentation fault, nor before a child's. Neither do proptest's input, Go's differences, or a `CalledProcessError` that was handled.
- **New splits that stay** (`sentence_below_a_failure_splits_its_bug`). Python's uncaught traceback and a handled one at the top level have the same bytes, and so have a history and a reason on a message's second line. I kept the side that hides no bug.

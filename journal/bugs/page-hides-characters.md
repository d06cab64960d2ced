# Different messages look the same

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** Messages that differed in U+200D, U+2060, U+00AD or a tag character could not be told apart. On 0.3.0, one stray byte turned a trace's line ends into `\x0a`.

**Cause.** The invisible characters were a list made by hand.

**Fix.** They are Unicode's controls, formats, separators and default ignorables. A body that is not UTF-8 keeps its line ends.

**Cost.** An emoji with a joiner or a variation selector showed those as escapes, [until later](page-escapes-emoji.md).

**Test.** `test_messages_that_look_alike_are_spelled_out`, `test_a_trace_with_a_stray_byte_keeps_its_lines`.

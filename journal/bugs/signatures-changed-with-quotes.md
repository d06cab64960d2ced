# Quotes and some prefixes changed signatures

**Found by** a tester of the new signatures, which was a model. It wrote 31 envelopes around real reports.

**How it showed.** The prefixes of MPI and BuildKit, logfmt, nested JSON and Python's `repr` of bytes changed most texts. logfmt also made 117 texts of 142, and all coloured reports in a `repr` became `b'N'`. A tag merged the failures of `go test`.

**Cause.** A prefix had to end with a space, `#12` passed for a frame's number, and nothing opened quotes. A literal with an escape was taken for a fuzzer's input.

**Fix.** Those prefixes are known. Quotes and nested fields are opened if frames or a failed test are within.

**Still open.** An unknown envelope stays on a report without frames, since a tag such as `[election]` may name the bug. With a level `info` on each line, such reports can also merge.

**Cost.** One more pattern for each layer. It was lost in the noise of a busy machine.

**Tests.** `no_envelope_changes_the_text_of_a_report_with_frames`, and two more rows in the test of all pairs of envelopes.

**Wrong guess.** The first fix looked for frames within quotes by opening all envelopes there. That would have recursed once for each `msg=` of `msg=msg=…`, so it now opens nothing but colours.

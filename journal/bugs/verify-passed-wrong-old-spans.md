# `verify` passed an old span that had other events

**Found by:** a model that [read the changed tests](../second-readings-of-0.10.0.md).

**How it showed.** A span with wrong events and a fitting checksum passed `verify`, and queries sent its events.

**Cause.** The comparison with the blocks was deleted with the spans' builder.

**Fix.** `verify` holds what the rows use of each copy against the blocks, as it does for runs. `--repair` then has runs replace the spans.

**Test.** `verify_finds_a_span_that_has_other_events_and_a_fitting_checksum`.

**Cost.** `verify` reads an old tree's blocks once more for each level of spans. That was not timed.

**Left.** Queries still trust a span's events, as they do a run's. While some tops are put off, `verify` takes a failed read for a row of the spine that cannot be made, and so may miss absent rows. That costs only speed, and has no test.

# A log that rests is sometimes collected minutes late

- **Found by** the `serve` tests, which [failed now and then](../chance-failures.md). A developer, a model, traced it.
- **Shows as** merged slots that stay for over a minute. No answer depends on that.
- **Cause.** The collector reads no manifest for a log that has not grown since its last pass, which saves requests. So it misses a merge that came after that pass.
- **Not fixed,** and nothing was tried. More looks would cost a read for each open epoch.
- **Test.** `stored/resting_log_is_collected_late`, which is expected to fail.

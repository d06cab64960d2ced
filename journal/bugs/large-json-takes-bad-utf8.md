# JSON larger than its pool could have bad UTF-8

**Found by:** the developer who made such JSON [decode as it arrives](small-memory-is-not-kept.md), a model.

**How it showed.** A body with a bad byte in a field that is ignored got 400, and the same body was saved once it was larger than a quarter of `--memory`.

**Cause.** A whole body is checked before it is parsed. One that arrives was left to `serde_json`, which does not check the strings that it skips.

**Fix.** The bytes pass through the same check on their way to the parser, with the same message.

**Cost.** One more copy of each 8 KiB.

**Test.** `arriving_json_is_judged_as_a_whole_body_is_wherever_it_is_cut`.

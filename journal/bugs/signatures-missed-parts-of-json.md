# Signatures missed parts of JSON

**Found by** a tester of triage, a model.

**How it showed.** A checker's results and Sentry's exceptions were left out (`objects_in_a_json_list_are_dropped`), and so was `invariant_id`. A report within JSON Lines had a group for each caller (`report_in_json_lines_splits_a_bug`).

**Cause.** Only the strings of a list were read, every id was a circumstance, and the runtimes' readers found their words among escapes.

**Fix.** A list's failed results count and its passed ones do not. A list that may be a history counts only if nothing else says anything. Each line of JSON is read by itself, and hidden from the other readers.

**The same mistake elsewhere.** A list named `checks` kept passed and failed names alike, so it did not matter which had failed.

**Tests.** Those scripts, and `signature/reports/alike.txt`, which has each text before and after.

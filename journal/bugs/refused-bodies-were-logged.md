# A refused body was logged whole

**Found by:** a tester of tokens, the HTTP API and the page, a model.

**How it showed.** A doubly encoded body for rules, a policy or a pruning left a line of 1 MB in the log (`refused_body_is_logged_whole`).

**Cause.** serde's message quotes a string in full, and the log took the error's message. Look-ups and unions had the same mistake.

**Fix.** All small JSON bodies go through `json::parse_request`, which shortens the message for the caller. Shortening alone would still log a body's start, so the log now has only the code of a `bad_request`.

**Cost.** An operator must ask the caller why a request was malformed.

**Test.** `a_refusal_quotes_little_of_a_body`, and the script.

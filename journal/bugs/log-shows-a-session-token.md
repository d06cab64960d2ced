# A node's log had the store's session token

**Found by** a tester, a model, with `stores_error_shows_a_live_session_token`.

**Cause.** S3 quotes a request whose signature it refuses, and the log had the whole reply.

**Fix.** The HTTP client under the store's library cuts every refusal down to its code and message. In those, and in any other page, it stars each 8 bytes that repeat a credential of the request. All requests pass there, also those for tokens. Starring alone would have missed S3's copy in hexadecimal.

**Cost.** The log lacks the reply's other fields, such as its request id.

**Test.** `readiness::no_refusal_brings_a_credential_into_the_log`, and one beside `store/redaction.rs`.

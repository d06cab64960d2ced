# One node's expired certificate failed every call

**Found by:** a tester of the clients, tokens and the page, a model.

**How it showed.** With two URLs, both clients gave a final error and never tried the sound one (`one_expired_certificate_fails_every_call`).

**Cause.** A refused certificate was taken for a wrong CA file.

**Fix.** It is final only once every given node's has been refused.

**Cost.** With a wrong CA file and one node down, the error comes only after the retries.

**Tests.** `a_refused_certificate_is_final_only_if_every_nodes_is` and `test_tls_needs_a_trusted_certificate`.

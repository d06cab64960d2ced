# Nodes start with a certificate that their peers refuse

**Found by:** a tester of tokens and the HTTP API, a model, as a lead. **Open.**

**How it showed.** With the default certificate of `openssl req -x509` as `--tls-cert` and `--tls-ca`, nodes pass `/healthz`, and a forwarded call gets 503 with `CaUsedAsEndEntity`.

**Cause.** It is an authority's certificate. OpenSSL takes one from a server, and rustls does not.

**Options.** Neither was built.

| option | against it |
|---|---|
| Refuse it at the start | A lone node serves curl and Python with it, as in our own tests of the deployment files |
| Take a peer's certificate that is itself in `--tls-ca` | It needs a verifier of our own, in both the server and the Rust client |

The manual now names the option of `openssl` that avoids it.

**Test.** The script `self_signed_authority_cuts_nodes_off`, which is expected to fail.

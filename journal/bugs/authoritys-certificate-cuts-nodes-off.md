# Nodes start with a certificate that their peers refuse

**Found by:** a tester of tokens and the HTTP API, a model, as a lead.

**How it showed.** With the default certificate of `openssl req -x509` as `--tls-cert` and `--tls-ca`, nodes pass `/healthz`, and a forwarded call gets 503 with `CaUsedAsEndEntity`.

**Cause.** It is an authority's certificate. OpenSSL takes one from a server, and rustls does not.

| option | outcome |
|---|---|
| Refuse it at the start | A lone node serves curl and Python with it, as in our own tests of the deployment files, and a node cannot know whether it will have peers |
| **Take a peer's certificate that is itself in `--tls-ca`** | Chosen, after it had first been put off as needing a verifier of our own. The setup then works, and nothing is refused |

**Fix.** The crate `trust` serves the server and the Rust client, which had the same fault. It runs rustls's checks, and passes over this one error if the certificate has the subject and key of a trusted authority.
The name and the dates are still checked. Whoever has that key could issue any certificate, so nobody new is trusted. An authority with name constraints does not count.

**What is left.** An authority's certificate that another has issued, and that is not itself in `--tls-ca`, is still refused by peers. Its node logs the cause and both remedies at its start.
Taking it would need a check of chains of our own.

**Tests.** The script `self_signed_authority_cuts_nodes_off`, `nodes_and_the_client_take_a_trusted_authoritys_own_certificate`, and the crate's test of what it still refuses.

**Open.** An authority's certificate that another has issued is still refused by peers (`door/issued_authority_cuts_nodes_off`). The library stops at that flag before it checks the chain, so taking it would need a check of our own. A refusal at the start would end a lone node that works.

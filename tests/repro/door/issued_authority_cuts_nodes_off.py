"""Two nodes have the certificate that `openssl req -x509 -CA` makes by default, and trust its issuer. They start with a
warning, but a call that one forwards to the other gets 503.

Promise, docs/operating/deploying.md#tls: "Nodes check each other against `--tls-ca`".
Cause: that certificate is an authority's too (CA:TRUE), and crates/trust took only a trusted authority's own.
Right: the call succeeds, or the nodes do not start. The control adds CA:FALSE.
"""

# Needs: openssl

from rig_tls import CONTROL, forward_with, issue

issue("root", is_an_authority=True)
issue("cert", "-CA", "root", "-CAkey", "root.key", is_an_authority=not CONTROL)
forward_with(trusted="root")

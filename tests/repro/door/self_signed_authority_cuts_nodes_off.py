"""Two nodes have the certificate that `openssl req -x509` makes by default, as both --tls-cert and --tls-ca. They start and
pass `/healthz`, but a call that one forwards to the other gets 503.

Promise, docs/operating/deploying.md#tls: "Nodes check each other against `--tls-ca`".
Cause: that certificate is an authority's (CA:TRUE). OpenSSL takes it from a server, and rustls does not.
Right: the call succeeds, or the nodes do not start. The control adds CA:FALSE.
"""

# Needs: openssl

from rig_tls import CONTROL, forward_with, issue

issue("cert", is_an_authority=not CONTROL)
forward_with(trusted="cert")

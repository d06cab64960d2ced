"""Two nodes have the certificate that `openssl req -x509` makes by default, as both --tls-cert and --tls-ca. They start and
pass `/healthz`, but a call that one forwards to the other gets 503.

Promise, docs/deploying.md#tls: "Nodes check each other against `--tls-ca`".
Cause: that certificate is an authority's (CA:TRUE). OpenSSL takes it from a server, and rustls does not.
Right: the call succeeds, or the nodes do not start. The control adds CA:FALSE.
"""

# Needs: openssl

import ssl

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
issue = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
issue += f" -addext basicConstraints=critical,CA:{'FALSE' if CONTROL else 'TRUE'}"
subprocess.run(issue.split(), cwd=c.dir, check=True, capture_output=True)
trusting = ssl.create_default_context(cafile=f"{c.dir}/cert")


def ask(url, method, path):
    connection = http.client.HTTPSConnection(url[8:], context=trusting, timeout=90)
    connection.request(method, path)
    reply = connection.getresponse()
    return reply.status, reply.read().decode()


def start(role):
    words = (
        f"serve --role {role} --store s3://rootline/secure --endpoint {c.url('store0')} --listen 127.0.0.1:0"
    )
    command = [os.path.abspath(BIN), *f"{words} --tls-cert cert --tls-key key --tls-ca cert".split()]
    process = subprocess.Popen(
        command, cwd=c.dir, env=KEYS, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )
    atexit.register(process.kill)
    if not (said := process.stdout.readline()):
        verdict(CONTROL, "the node does not start")
    url = said.split()[-1]
    assert wait_for(lambda: ask(url, "GET", "/healthz")[0] == 200, 60)
    return url


ingest, query = start("ingest"), start("query")
assert wait_for(lambda: ask(ingest, "PUT", "/v1/trees/t")[0] == 200, 30)
assert wait_for(lambda: ask(ingest, "POST", "/v1/trees/t/streams")[0] == 200, 30)
forward = lambda: ask(query, "POST", "/v1/trees/t/streams")
verdict(not wait_for(lambda: forward()[0] == 200, 15), f"a forwarded call gets {forward()}")

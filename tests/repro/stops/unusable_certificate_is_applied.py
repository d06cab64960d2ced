"""S4: "a bad change keeps the old ones and raises rootline_unusable_secrets", but not for a certificate that cannot work.

docs/operating/deploying.md: "The certificate must name the host in --advertise". A renewal puts a certificate for another name
(or with --expired, one that has expired) into the shared files. Every node takes it within 3 s and drops its open
connections to the others, so appends through other nodes fail; /healthz stays 200 and the metric stays 0.

Cause: server/src/transport/tls.rs, `TlsArgs::acceptor`, checks only that the key fits; server.rs then swaps it in.

Expected: the nodes keep the old certificate and raise the metric. --control renews with a good one. Needs openssl.
"""

# Needs: openssl

import ssl

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
shell = lambda line: subprocess.run(line, shell=True, cwd=c.dir, check=True, capture_output=True)
KEY, nodes = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes", ["ingest0", "query0", "compact0"]


def issue(name="IP:127.0.0.1", days=30):
    shell(
        f"openssl req {KEY} -keyout new.key -out csr -subj /CN=node && echo subjectAltName={name} > names && openssl x509 -req -in csr"
        f" -CA ca.pem -CAkey ca.key -days {days} -extfile names -out new.pem && mv new.key tls.key && mv new.pem tls.pem"
    )


def ask(name, method, path, body=None):
    conn = http.client.HTTPSConnection(c.url(name)[7:], context=ssl._create_unverified_context(), timeout=30)
    try:
        conn.request(method, path, body and json.dumps(body))
        reply = conn.getresponse()
        return reply.status, reply.read().decode()
    except OSError as error:
        return 0, repr(error)


shell(f"openssl req -x509 {KEY} -keyout ca.key -out ca.pem -subj /CN=ca -days 30")
issue()
for name in nodes:
    c.stop(name, signal.SIGTERM)
for name in nodes:
    c.procs[name]["command"] += [
        "--tls-cert",
        c.dir + "/tls.pem",
        "--tls-key",
        c.dir + "/tls.key",
        "--tls-ca",
        c.dir + "/ca.pem",
    ]
    c.start(name, wait=False)
assert wait_for(
    lambda: ask("query0", "PUT", "/v1/trees/t")[0] == 200 == ask("query0", "POST", "/v1/trees/t/streams")[0],
    30,
)
firsts = [json.loads(ask("query0", "POST", "/v1/trees/t/streams")[1])["first_id"] for _ in range(4)]
issue(
    **{}
    if "--control" in sys.argv
    else {"days": 0}
    if "--expired" in sys.argv
    else {"name": "DNS:other.example.net"}
)
time.sleep(8)
replies = [ask("query0", "POST", "/v1/trees/t/nodes", {"nodes": [node(first, None)]}) for first in firsts]
raised = [
    line.split()[1]
    for name in nodes
    for line in ask(name, "GET", "/metrics")[1].splitlines()
    if line.startswith("rootline_unusable_secrets ")
]
said = f"appends got {[status for status, _ in replies]}, /healthz {[ask(name, 'GET', '/healthz')[0] for name in nodes]}, rootline_unusable_secrets is {raised}"
print(said, replies[0][1])
verdict(any(status != 200 for status, _ in replies), said)

"""A client has the URLs of two query nodes, and the certificate of the first expires while it runs. The second is sound. Each
call of a new client fails for good.

Promise P1, and docs/reference/python.md#connecting: a node that fails "is passed over". `--url` tries its nodes in turn.
Cause: `Transport._send` in python/src/rootline/transport.py raises the final `TlsError` without trying the other URLs.
Right: a certificate is a final error only if no given node is trusted. The control's certificate lasts.
"""

# Needs: faketime

import rootline
from rig_clients import *

LASTS_S = 15
c = Cluster("--ingest", "1", "--query", "2", "--compact", "1", *INSTANT, "--memory", "1GiB")


def sh(command):
    subprocess.run(command, shell=True, cwd=c.dir, check=True, capture_output=True)


def serve_tls(name, age_s):
    c.stop(name, signal.SIGTERM)
    sh(
        f"faketime -f -{age_s} openssl x509 -req -in csr -CA ca -CAkey ca.key -extfile names -days 1 -out {name}.pem"
    )
    process, url = c.procs[name], c.url(name).replace("http", "https")
    process["env"] |= {"ROOTLINE_TLS_CERT": f"{c.dir}/{name}.pem", "ROOTLINE_TLS_KEY": f"{c.dir}/key"}
    process["env"] |= {"ROOTLINE_TLS_CA": f"{c.dir}/ca"}
    c.start(name, wait=False)
    return url


sh(
    "openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca -subj /CN=ca -addext keyUsage=keyCertSign"
)
sh(
    "openssl req -newkey rsa:2048 -nodes -keyout key -out csr -subj /CN=node; echo subjectAltName=IP:127.0.0.1 >names"
)
_, _, sound = (serve_tls(name, 60) for name in ("compact0", "ingest0", "query1"))
first = serve_tls("query0", 60 if CONTROL else 86_400 - LASTS_S)
rootline.Client(sound, ca_file=f"{c.dir}/ca").create_tree("runs")
time.sleep(LASTS_S + 2)
failed = []
try:
    rootline.Client([first, sound], ca_file=f"{c.dir}/ca").trees()
except rootline.FinalError as error:
    print(repr(error))
    failed.append("Python")
code, said = run("trees", "--url", f"{first},{sound}", "--ca-file", f"{c.dir}/ca")
print(code, said)
failed += ["the command line"] * (code != 0)
verdict(failed, f"with one sound node of two, a call fails for good in {' and in '.join(failed)}")

"""The cluster has TLS. A fuzzer's threads ask for paths while its engine calls C's `exit(0)`. If one of them is opening a
connection, the process dies of SIGSEGV in `do_handshake`, which a fuzzing job takes for a crash. A writer's own threads do
that too, in about one run of twenty that ends within 0.2 s. Nodes that were appended before are saved.

Promises P7 and P2. docs/reference/python.md: at C's `exit`, "the client's calls on other threads then stand still".
Cause: `Pool._connect` in python/src/rootline/connections.py makes the handshake within `standstill.rest`. So that thread
counts as resting while it computes inside OpenSSL, whose own exit hook frees its tables.
Right: the status 0 in every run. In the control the cluster has no TLS.
"""

# By hand: it is a race
# Needs: openssl

from rig_clients import *

CERTIFICATES = """
    openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca -subj /CN=ca -addext keyUsage=keyCertSign
    openssl req -newkey rsa:2048 -nodes -keyout key -out csr -subj /CN=node
    echo subjectAltName=IP:127.0.0.1 >names
    openssl x509 -req -in csr -CA ca -CAkey ca.key -extfile names -days 1 -out cert
"""
PROGRAM = """
    import ctypes, sys, threading, time, rootline

    def connect():
        return rootline.Client(sys.argv[1], ca_file=sys.argv[2]).create_tree("runs")

    def ask():
        while True:
            connect().path(root)

    w = connect().writer()
    w.wait_durable(root := w.append(None))
    for _ in range(4):
        threading.Thread(target=ask, daemon=True).start()
    time.sleep(0.2)
    ctypes.CDLL(None).exit(0)
"""

c, url = small_cluster()
subprocess.run(CERTIFICATES, shell=True, cwd=c.dir, check=True, capture_output=True)
if not CONTROL:
    url = url.replace("http", "https")
    for name in ("compact0", "ingest0", "query0"):
        c.stop(name, signal.SIGTERM)
        c.procs[name]["env"] |= {
            f"ROOTLINE_TLS_{file.upper()}": f"{c.dir}/{file}" for file in ("cert", "key", "ca")
        }
        c.start(name, wait=False)
statuses = Counter(python(c, PROGRAM, url, f"{c.dir}/ca").status for _ in range(20))
verdict(statuses[0] != 20, f"{20 - statuses[0]} of 20 runs failed; the statuses: {dict(statuses)}")

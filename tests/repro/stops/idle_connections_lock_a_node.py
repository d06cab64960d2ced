"""M10, M5: a full node "closes the least recently used" connections, but beside long transfers it locks everybody out.

A node has 1,024 open files, and so 682 connections. Fifty writers upload large batches at a legal 100 KB/s. Then idle
connections come, as from the pools of many clients. From the 682nd on the node accepts nothing, not /healthz and no
other node, and closes none of its 600 idle connections, until an upload ends. With 10,000 connections it takes 625
long uploads or downloads.

Cause: server/src/transport/connections.rs. `keep` picks the oldest sixteenth, which are the long transfers, and takes
them out of `kept`; but they hold their places in `room` until they end. `kept` then never reaches the mark again, and
`serve` waits for a place before it accepts, which is the only moment at which anything is evicted.

Expected: a new connection is served at once. --control leaves out the uploads.
"""

import resource
import socket

from rig import *

FILES, UPLOADS, IDLE, RATE, SECONDS = 1024, 0 if "--control" in sys.argv else 50, 700, 100_000, 30
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
c.stop("ingest0", signal.SIGTERM)
c.procs["ingest0"]["command"] = [
    "sh",
    "-c",
    f'ulimit -n {FILES}; exec "$@"',
    "sh",
    *c.procs["ingest0"]["command"],
]
c.start("ingest0")
url = c.url("ingest0")
address = ("127.0.0.1", int(url.rsplit(":")[-1]))
must(url, "PUT", "/v1/trees/t")


def upload(first):
    body = json.dumps({"nodes": [node(first, None, ("log", "x" * RATE * SECONDS))]}).encode()

    def slowly():
        for at in range(0, len(body), RATE // 4):
            yield body[at : at + RATE // 4]
            time.sleep(0.25)

    return call(url, "POST", "/v1/trees/t/nodes", slowly(), {"Content-Length": str(len(body))})[0]


uploads = ThreadPoolExecutor(UPLOADS + 1).map(upload, [stream(url, "t") for _ in range(UPLOADS)])
time.sleep(2)
idle = [socket.create_connection(address) for _ in range(IDLE)]
time.sleep(1)
began = time.time()
status = ThreadPoolExecutor(1).submit(call, url, "GET", "/healthz").result()[0]
waited = time.time() - began
said = f"beside {UPLOADS} uploads and {IDLE} idle connections, /healthz on a new connection took {waited:.1f} s (status {status})"
print(f"{said}; {list(uploads).count(200)} uploads were saved")
verdict(waited > 5, said)

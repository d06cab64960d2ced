"""Times each way of reading one path, in new processes: `compare.py URL LIBRARY OLD_SRC TREE:LEAF:KINDS...`

LIBRARY is this folder's build, and OLD_SRC is python/src of 0.7.0. It prints medians of wall ms (CPU ms).
"""

import ctypes
import http.client
import json
import socket
import statistics
import subprocess
import sys
import time
from urllib.parse import urlsplit

ARROW, COMPACT = "application/vnd.apache.arrow.stream", "application/vnd.rootline.compact-path"
WAYS = ["socket", "0.7.0", "pyarrow", "arrow-pool", "shared", "shared-compact", "threaded", "chosen"]


def time_one(way, url, library, old_src, question):
    if way == "0.7.0":
        sys.path.insert(0, old_src)
    import pyarrow as pa
    import rootline

    name, leaf, kinds = question.split(":")
    target = f"/v1/trees/{name}/nodes/{leaf}/path" + f"?kinds={kinds}" * bool(kinds)
    tree, native = rootline.Client(url, cache_bytes=0).tree(name), ctypes.CDLL(library)
    node, scratch = urlsplit(url), bytearray(1 << 20)

    def get(accept=ARROW):
        connection = http.client.HTTPConnection(node.netloc)
        connection.request("GET", target, headers={"Accept": accept})
        return connection.getresponse()

    def read():
        if way == "socket":
            line = socket.create_connection((node.hostname, node.port))
            head = f"Host: localhost\r\nAccept: {ARROW}\r\nConnection: close"
            line.sendall(f"GET {target} HTTP/1.1\r\n{head}\r\n\r\n".encode())
            return sum(iter(lambda: line.recv_into(scratch), 0))
        if way in ("0.7.0", "chosen"):
            return tree.path(int(leaf), kinds=kinds or None)
        if way in ("pyarrow", "arrow-pool"):
            options = pa.ipc.IpcReadOptions(use_threads=way == "arrow-pool")
            return pa.ipc.open_stream(get(), options=options).read_all()
        is_compact, out = way.endswith("compact"), ctypes.create_string_buffer(40)
        body = get(COMPACT if is_compact else ARROW).read()
        native[way.partition("-")[0]](body, ctypes.c_size_t(len(body)), is_compact, out)
        return pa.RecordBatchReader._import_from_c(ctypes.addressof(out)).read_all()

    times = []
    for _ in range(4):
        wall, cpu = time.perf_counter(), time.process_time()
        read()
        times.append([1000 * (time.perf_counter() - wall), 1000 * (time.process_time() - cpu)])
    print(json.dumps([*times[0], *min(times[1:])]))


if sys.argv[1] in WAYS:
    time_one(*sys.argv[1:])
else:
    for question in sys.argv[4:]:
        runs = {way: [] for way in WAYS}
        for way in WAYS * 7:
            command = [sys.executable, __file__, way, *sys.argv[1:4], question]
            runs[way].append(json.loads(subprocess.check_output(command)))
        for way, times in runs.items():
            medians = map(statistics.median, zip(*times, strict=True))
            print(question, way, "first {:.0f} ({:.0f}), later {:.0f} ({:.0f})".format(*medians), flush=True)

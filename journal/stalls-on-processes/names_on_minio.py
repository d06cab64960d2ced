"""Trees and streams whose names sort around a slash, on MinIO. No listing may be refused, or leave one out.

ROOTLINE=... MINIO=... PYTHONPATH=tests/repro python names_on_minio.py DRIVES
"""

import subprocess
import sys
from urllib.parse import quote

from rig_minio import BIN, MINIO_KEYS, Minio, Node, append, call, must, node

minio = Minio(int(sys.argv[1]))
first = Node("ingest", "s3://rootline/a", minio.url, env=MINIO_KEYS)
neighbour = Node("ingest", "s3://rootline/a-b", minio.url, env=MINIO_KEYS)
must(neighbour.url, "PUT", "/v1/trees/stranger")
names = ["a", "a-b", "a_b", "a0", "a-", "a--", "0"]
trees = [name for name in names if call(first.url, "PUT", f"/v1/trees/{name}")[0] == 200]
streams = {}
for tree in trees:
    for name in ["s", "s-", "s-b", "s_", "s_b", "s0"]:
        streams[tree, name] = int(
            must(first.url, "POST", f"/v1/trees/{tree}/streams?name={quote(name)}")["first_id"]
        )
        append(first.url, tree, [node(streams[tree, name], None, ("log", name))])
first.process.kill()
for verb, store in [("backup", "a"), ("restore", "b")]:
    places = ["--store", f"s3://rootline/{store}", "--endpoint", minio.url, "--backups", "s3://rootline/kept"]
    subprocess.run([BIN, verb, "--all", *places], env=MINIO_KEYS, check=True, capture_output=True)
for store in "ab":
    url = Node("ingest", f"s3://rootline/{store}", minio.url, env=MINIO_KEYS).url
    print(store, must(url, "GET", "/v1/trees"))
    for (tree, name), id in streams.items():
        assert int(must(url, "POST", f"/v1/trees/{tree}/streams?name={quote(name)}")["first_id"]) == id
        assert must(url, "GET", f"/v1/trees/{tree}/counts")["total"] == 6
print("whole:", trees)

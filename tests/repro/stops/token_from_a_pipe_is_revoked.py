"""A node gets its append token through a pipe, as with `--append-token-file <(vault read ...)`, which keeps it off the disk. It starts, and
takes the token. Two seconds later it answers 401 to it for good, stays ready and raises no alert.

Promise: S2 and S4 (a token holds until its file is changed).
Cause: server/src/reread.rs reads the path again, finds the pipe drained, and takes that for an emptied file.
Expected: the token goes on working, or the node refuses such a file at its start.
--control uses a plain file.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
with open(c.dir + "/append", "w") as file:
    file.write("append-secret\n")
source = '"$2"' if "--control" in sys.argv else '<(cat "$2")'
command = f'exec "$0" serve --role ingest --store s3://rootline/closed --endpoint "$1" --listen 127.0.0.1:0 --memory 512MiB --append-token-file {source}'
process = subprocess.Popen(
    ["/bin/bash", "-c", command, BIN, c.url("store0"), c.dir + "/append"],
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
    env={**KEYS, "PATH": os.defpath, "ROOTLINE_CLUSTER_TOKEN": "cluster-secret"},
    text=True,
)
atexit.register(process.kill)
url = next((word for word in process.stdout.readline().split() if word.startswith("http")), None)
statuses = []
for _ in range(12 if url else 0):
    statuses.append(call(url, "PUT", "/v1/trees/t", headers={"Authorization": "Bearer append-secret"})[0])
    time.sleep(0.4)
print(statuses)
verdict(401 in statuses, "a token that nobody changed is revoked two seconds after the start")

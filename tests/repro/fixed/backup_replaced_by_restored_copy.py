"""A tree is backed up, restored elsewhere, and backed up again at home. Later the restored copy is backed up to the same place.

Expected (deploying.md): a backup "never replaces appends with their loss"; a tree that was "put back to an older copy is
refused". So whatever the last backup says, the nodes that only the second one held can still be restored.
"""

from rig import *

home, copy, check = (Cluster(*SMALL) for _ in range(3))


def tool(command, cluster):
    r = subprocess.run(
        [
            BIN,
            command,
            "t",
            "--store",
            "s3://rootline",
            "--endpoint",
            cluster.url("store0"),
            "--backups",
            "s3://backups",
            "--backups-endpoint",
            home.url("store0"),
        ],
        env=KEYS,
        capture_output=True,
        text=True,
        timeout=60,
    )
    print(f"{command}: exit {r.returncode}, {(r.stdout + r.stderr).strip()}")
    return r.returncode


def write(cluster, count, text):
    url = cluster.url("ingest0")
    first = stream(url, "t")
    for i in range(count):
        append(url, "t", [node(first + i, first + i - 1 if i else None, ("log", text))])
    for _ in range(60):  # until the log is merged
        if not must(url, "GET", "/v1/trees/t")["merge_lag_s"]:
            break
        time.sleep(0.5)
    return first + count - 1


must(home.url("ingest0"), "PUT", "/v1/trees/t?partitions=1")
write(home, 5, "early")
assert tool("backup", home) == 0 and tool("restore", copy) == 0
precious = write(home, 20, "only in the second backup")
assert tool("backup", home) == 0
write(copy, 30, "written to the restored copy")
tool("backup", copy)
assert tool("restore", check) == 0
status, data, _ = call(check.url("query0"), "GET", f"/v1/trees/t/nodes/{precious}/path?last=1")
print("a node of the second backup, after restoring:", status, data[:120])
verdict(status != 200, "a backup of another history replaced 20 backed-up nodes")

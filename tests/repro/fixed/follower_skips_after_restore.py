"""A follower goes on with its `since` token after the tree was restored from a backup that is older than the token.

Expected: the token is refused for good, or gives every node committed since the restore (api.md: "No node is missed or
repeated"). It must not turn valid once the restored logs have grown as long as the lost ones, and then skip those nodes.
"""

from rig import *

old, new = (Cluster(*SMALL) for _ in range(2))


def tool(command, cluster):
    subprocess.run(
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
            old.url("store0"),
        ],
        env=KEYS,
        check=True,
        timeout=60,
    )


def crashes(cluster, count, text):
    url = cluster.url("ingest0")
    first = stream(url, "t")
    for i in range(count):
        append(url, "t", [node(first + i, None, ("crash", f"{text} {i}"))])


def follow(cluster, since):
    status, data, _ = call(
        cluster.url("query0"), "GET", f"/v1/trees/t/events?kinds=crash&limit=1000&since={since}"
    )
    return status, json.loads(data)


must(old.url("ingest0"), "PUT", "/v1/trees/t?partitions=1")
crashes(old, 5, "in the backup")
tool("backup", old)
crashes(old, 40, "lost with the old bucket")
token = follow(old, "now")[1]["since"]

tool("restore", new)
print("right after the restore:", follow(new, token))
crashes(new, 50, "after the restore")
status, page = follow(new, token)
seen = []
while status == 200:
    seen += [e["body"] for n in page["nodes"] for e in n["events"] if e["body"].startswith("after")]
    if not page["cursor"]:
        break
    status, page = follow(new, f"{token}&cursor={page['cursor']}")
print("after 50 new crashes:", status, f"{len(seen)} of them" if status == 200 else page)
verdict(status == 200 and len(seen) < 50, f"the follower silently misses {50 - len(seen)} of 50 crashes")

"""A cluster of 0.9.0 is striped over two MinIO servers. It is killed, and moves to one store by the changelog's steps.

Promise: this release refuses to serve or change the striped cluster. After the move, each tree has every acknowledged node, its
state, and its project's marks, and takes appends. Either release may make the backup."""

# Needs: RELEASE_0_9_0

import random

import rig_store
from rig_minio import *

OLD = os.environ["RELEASE_0_9_0"]
if "MINIO" not in os.environ:
    print("SKIPPED: it needs MINIO")
    sys.exit()
servers = [Minio(1) for _ in range(3)]
both, single = ",".join(server.url for server in servers[:2]), servers[2].url
striped = ["--store", "s3://rootline/live", "--endpoint", both]


def command(program, *words, status=0):
    done = subprocess.run(
        [program, *words], env=MINIO_KEYS, capture_output=True, text=True, timeout=300, check=False
    )
    said = done.stdout + done.stderr
    print(words[0], said[-600:])
    assert done.returncode == status
    return said


def nodes_of(program, store, endpoint):
    rig_store.BIN = program
    return [Node(role, store, endpoint, MINIO_KEYS) for role in ("ingest", "ingest", "compact")]


def grow(url, tree, ids, batches):
    """A new stream, whose nodes fork from any of the tree's."""
    first = stream(url, tree)
    for start in range(first, first + 50 * batches, 50):
        batch = range(start, start + 50)
        parents = [random.choice(ids or [None]), *batch[:-1]]
        kinds = ["log"] * 49 + [random.choice(["pass", "crash"])]
        append(
            url,
            tree,
            [
                node(id, parent, (kind, f"step {id}"))
                for id, parent, kind in zip(batch, parents, kinds, strict=True)
            ],
        )
        ids += batch


def answers(url):
    found = {}
    for tree in trees:
        described = must(url, "GET", f"/v1/trees/{tree}")
        crashes = must(url, "GET", f"/v1/trees/{tree}/events?kinds=crash")["nodes"]
        paths = [must(url, "GET", f"/v1/trees/{tree}/nodes/{crash['id']}/path")["nodes"] for crash in crashes]
        assert paths
        marks = must(url, "GET", f"/v1/trees/{tree}/project")["marks"]
        found[tree] = (
            described["nodes"],
            described["state"],
            must(url, "GET", f"/v1/trees/{tree}/counts?kinds=crash"),
            paths,
            marks,
        )
    return found


old = nodes_of(OLD, "s3://rootline/live", both)
url, trees = old[0].url, {name: [] for name in ("open", "closed", "pruned")}
for tree, ids in trees.items():
    must(url, "PUT", f"/v1/trees/{tree}?partitions=3")
    for _ in range(4):
        grow(url, tree, ids, 8)
command(OLD, "close", "closed", "--url", url)
command(OLD, "close", "pruned", "--url", url)
command(OLD, "prune", "pruned", "--keep", "crash", "--yes", "--url", url)
bug = must(url, "GET", "/v1/trees/open/bugs")["bugs"][0]["signature"]
command(OLD, "mark", "open", bug, "--status", "known", "--url", url)
# A takeover, and appends that only the logs have.
old[1].process.kill()
for _ in range(3):
    grow(url, "open", trees["open"], 2)
before = answers(url)
assert before["open"][0] == len(trees["open"]) and before["open"][-1]
for one in old:
    one.process.kill()

for words in (["serve", "--role", "query", "--listen", "127.0.0.1:0"], ["recover"]):
    assert "a cluster has one store" in command(BIN, *words, *striped, status=1)
command(OLD, "recover", *striped)
wrong = []
for name, program in (("old", OLD), ("new", BIN)):
    backups, store = (
        ["--backups", f"s3://rootline/backups-{name}", "--backups-endpoint", single],
        f"s3://rootline/{name}",
    )
    saved = command(program, "backup", "--all", *striped, *backups)
    restored = command(BIN, "restore", "--all", "--store", store, "--endpoint", single, *backups)
    for tree, (count, *_) in before.items():
        verified = command(BIN, "verify", tree, "--store", store, "--endpoint", single)
        assert (
            f"{tree}: {count} nodes" in saved
            and f"{tree}: {count} nodes" in restored
            and f"sound: {count} nodes" in verified
        )
    url = nodes_of(BIN, store, single)[0].url
    wrong += [
        f"{tree} from the {name} backup" for tree, found in answers(url).items() if found != before[tree]
    ]
    grow(url, "open", list(trees["open"]), 1)
verdict(wrong, f"other answers than before the move: {wrong}")

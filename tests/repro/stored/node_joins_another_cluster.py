"""A node that starts at an address which another cluster has just lost is drawn into that cluster, for good, while it goes on using its own store.

Promise D1: each store is its own cluster; F1 and F3: a dead node costs time, and its partitions move; H5 and W7: `unknown_tree` means absent.
The first cluster loses its coordinator and an ingest node together, as with one machine. The second cluster's ingest node then starts at the ingest
node's address. Neither cluster has tokens; a shared cluster token would do too. From then on it owns a third of the first cluster's partitions, beside
two healthy nodes, and answers for them from the second cluster's store. With a restored copy of the tree there, it would acknowledge appends into
that copy: see append_lands_in_another_cluster.py.

Cause: cluster/membership/answer.rs installs any roster of a higher version that comes in Liveness::Elected, and seats whoever sends heartbeats and
answers a probe. No message and no roster names its cluster.

Expected: the first cluster goes on with two ingest nodes, and every stream opens.
--control starts the second cluster's node at its own address."""

from collections import Counter

from rig import *


def attempt():
    ours = Cluster("--ingest", "3", "--query", "3", "--compact", "2", *INSTANT, "--memory", "256MiB")
    must(ours.url("query0"), "PUT", "/v1/trees/t")
    time.sleep(20)  # so that its roster has the higher version
    theirs = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
    changes = [line for line in open(ours.dir + "/logs/query-0.log") if "the coordinator changed" in line]
    coordinator = next(name for name in ours.procs if f'"{ours.url(name)}"' in changes[-1])
    ingest, query = (
        next(name for name in ours.names(role) if name != coordinator) for role in ("ingest", "query")
    )

    theirs.stop("ingest0", signal.SIGTERM)
    moved = theirs.procs["ingest0"]
    if "--control" not in sys.argv:
        moved["command"] = [word.replace(moved["url"][7:], ours.url(ingest)[7:]) for word in moved["command"]]
        moved["url"] = ours.url(ingest)
    ours.signal(coordinator, 9)
    ours.stop(ingest)
    theirs.start("ingest0")
    time.sleep(10)
    ours.stop(coordinator)
    ours.start(coordinator)
    time.sleep(10)

    is_member = lambda c, name: (
        moved["url"] in [member["url"] for member in must(c.url(name), "GET", "/v1/status")["members"]]
    )
    replies = Counter(call(ours.url(query), "POST", "/v1/trees/t/streams")[0] for _ in range(18))
    print(
        f"20 s later it serves in the first cluster: {is_member(ours, query)}; in its own: {is_member(theirs, 'query0')}. Opening streams: {dict(replies)}"
    )
    ours.close(), theirs.close()
    return replies[404]


refused = attempt() or attempt()
verdict(
    refused,
    f"a node of another cluster has taken partitions, and {refused} of 18 streams got `unknown_tree` for a tree that exists",
)

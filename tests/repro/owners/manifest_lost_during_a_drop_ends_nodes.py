"""One object is lost: a young tree's manifest, while the tree is being dropped. Nodes that have read it exit with "the object store
has lost a write", although they serve other trees too.

Promise, CHANGELOG.md: "Neither it [a lost manifest] nor a lost witness ends a node."
Cause, by reading: `Partition::close` in crates/engine/storage/src/partition/epochs.rs swaps a lost manifest as if it were unwritten,
and adopts the result without `lost_manifest::load`. What it or the collector writes has a seal, so `is_begun_afresh` misses it.
Right: every node goes on. The control loses nothing.
"""

from rig_log import *

c = small_cluster()
store, url, ended, nodes = c.url("store0"), c.url("query0"), {}, ("ingest0", "query0", "compact0")
proxy = Proxy(store)
reroute(c, "query0", proxy.url)
restart(c, "query0")


def lose_before(number, manifest):
    requests = []

    def answer(method, path, _):
        if path == manifest:
            requests.append(method)
            if len(requests) == number and "--control" not in sys.argv:
                call(store, "DELETE", path)

    return answer


for number in range(1, 7):
    tree = f"t{number}"
    must(url, "PUT", f"/v1/trees/{tree}?partitions=1")
    append(url, tree, [node(stream(url, tree), None, ("log", "a"))])
    assert counted(url, tree) == 1
    incarnation = must(url, "GET", f"/v1/trees/{tree}/incarnation")["incarnation"]
    proxy.answer = lose_before(number, f"/rootline/trees/{incarnation}/0/manifest")
    final(url, "DELETE", f"/v1/trees/{tree}", patience=2)
    wait_for(lambda: not all(map(c.alive, nodes)), 4)
    for name in nodes:
        if not c.alive(name):
            print(open(f"{c.dir}/logs/{name[:-1]}-0.log").readlines()[-1][:130])
            ended.setdefault(number, []).append(name)
            c.start(name)
verdict(ended, f"by the drop's request before which the manifest was lost, these nodes have exited: {ended}")

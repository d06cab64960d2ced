"""`recover` gives up a deep chain of merged orphans, and is killed before it deletes the levels. The tree thaws and serves.
The levels still have the chain that was given up. If its stream took those ids again, a path to the new nodes would have the old ones.

Promise, brief.md: a path is whole and right, or an error. docs/operating/recovery.md: a killed recovery holds the tree for about 30 s.
Cause: only the command's last step, `derived::discard_if_thinned`, deletes the levels. `thaw_if_abandoned` does not.
Right: the stream has ended, its nodes are unknown, and the levels are sound.
--control lets the command end."""

from rig_recovery import *

DEPTH = 30_000
c = small_cluster()
store, url, ids = c.url("store0"), c.url("query0"), []


def write_chain(parent, body):
    append(
        url,
        "t",
        [node(id, above, ("log", body), key=os.urandom(160).hex()) for id, above in zip(ids, [parent, *ids])],
    )


def write_children(first, _, parent):
    ids.extend(range(first, first + DEPTH))
    write_chain(parent, "given up")
    assert wait_for(lambda: must(url, "GET", "/v1/trees/t/status")["levels"][0]["spans"], 100)


def is_last_step(method, path):
    return method == "GET" and ("/runs/" in path or "bugs" in path)


lose(store, merge_orphans(c, write_children))
command = Held(store, lambda endpoint: ["recover", *at(endpoint)], is_last_step)
if not IS_CONTROL:
    command.process.kill()
command.end()
restart(c, nodes_of(c))
root = stream(url, "t")
append(url, "t", [node(root, None), node(root + 1, root)])
again = final(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(ids[0], root + 1)]})[0]
leaf, (code, said) = path_status(url, "t", ids[-1]), show("verify", "t", *at(store))
verdict(
    (again, leaf, code) != (409, 404, 0),
    f"an id that was given up gets {again} as an append and {leaf} as a leaf, and `verify` says: {said}",
)

"""`recover` gives up a deep chain of merged orphans, and is killed before it deletes the levels. The tree thaws and serves.
The stream takes those ids again, as a named one does when its job is run again. A path to its new nodes then has the wrong root,
the lost node, and half the chain that was given up.

Promise, brief.md: a path is whole and right, or an error. docs/operating/recovery.md: a killed recovery holds the tree for about 30 s.
Cause: only the command's last step, `derived::discard_if_thinned`, deletes the levels. `thaw_if_abandoned` does not.
Right: the path has the new nodes.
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
    assert wait_for(lambda: must(url, "GET", "/v1/trees/t/status")["levels"][1]["spans"], 100)


def is_last_step(method, path):
    return method == "GET" and ("/levels/" in path or "bugs" in path)


lose(store, merge_orphans(c, write_children))
command = Held(store, lambda endpoint: ["recover", *at(endpoint)], is_last_step)
if not IS_CONTROL:
    command.process.kill()
command.end()
restart(c, nodes_of(c))
root = stream(url, "t")
append(url, "t", [node(root, None), node(root + 1, root)])
write_chain(root + 1, "new")
path = must(url, "GET", f"/v1/trees/t/nodes/{ids[-1]}/path?keys=none")["nodes"]
stale = sum(event["body"] != "new" for one in path for event in one["events"])
verdict(
    stale,
    f"a path has {stale} nodes of the chain that was given up, and begins at {path[0]['id']}, not {root}",
)

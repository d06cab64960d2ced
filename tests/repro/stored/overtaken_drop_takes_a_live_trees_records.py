"""The store fails over to a replica that lacks a drop, while the write that drops the tree's records of copies is on its way. No request fails.
The tree lives on and is sound, but has lost its records. The next copy takes another run that looks alike for the one that was copied,
adds nothing, and exits with 0.

Promises: "Started again, the nodes serve what the copy holds" (docs/operating/deploying.md); "Each node of the source has one node in the target,
however many others look like it" (docs/reference/cli.md). The exception for a dropped tree's deletes allows `corrupt`, not a wrong copy.

Cause: `begin_to_drop_records` in catalog/lifecycle.rs replaces a version of the records' descriptor that is older than the drop, so the replica has it too.

Expected: the two runs are two nodes in the target, or the copy is refused.
--control lets the write land just before the failover."""

from rig_gateway import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, gateway = c.url("query0"), Gateway(c)
must(url, "PUT", "/v1/trees/from")
one = stream(url, "from")
append(url, "from", [node(id, None, ("crash", "disk full")) for id in (one, one + 1)])
code, said = run("copy-paths", "from", "to", one, "--url", url)
assert code == 0, said

gateway.replicate()
gateway.holds = lambda method, path: method == "PUT" and path.endswith("catalog/to--rootline-copies")
threading.Thread(target=call, args=(url, "DELETE", "/v1/trees/to"), daemon=True).start()
gateway.fail_over("--control" in sys.argv)
gateway.restart_nodes()

print("verify:", *c.verify("to", gateway.store))
print("the records:", call(url, "GET", "/v1/trees/to--rootline-copies")[0])
code, said = run("copy-paths", "from", "to", one + 1, "--url", url)
print("copy-paths:", code, said)
nodes = must(url, "GET", "/v1/trees/to")["nodes"]
verdict(code == 0 and nodes != 2, f"two runs were copied, and the target has {nodes} node")

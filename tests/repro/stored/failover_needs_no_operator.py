"""The store fails over to a replica that lacks one commit, the next commit lands there, and the nodes have --auto-recover.

Expected: the restarted nodes soon serve what the replica held, and say what they gave up.
--control leaves the option out, so the tree stays corrupt."""

from rig_gateway import *

os.environ["ROOTLINE_AUTO_RECOVER"] = "false" if "--control" in sys.argv else "true"
c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, gateway = c.url("ingest0"), c.url("query0"), Gateway(c)
c.stop("compact0", signal.SIGTERM)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
append(ingest, "t", [node(a, None, ("log", "root"))])
gateway.replicate()
# A whole record would show that the next commit is late, and the copy would need no recovery.
call(gateway.replica, "DELETE", "/rootline/" + min(objects(gateway.replica, "acks/")))
append(ingest, "t", [node(a + 1, a, ("log", "lost"))])
gateway.holds = is_slot_write
late = {"nodes": [node(a + 2, a + 1, ("log", "late"))]}
ThreadPoolExecutor().submit(call, ingest, "POST", "/v1/trees/t/nodes", late)
gateway.fail_over(lands_before=False)
wait_for(lambda: not c.alive("ingest0"), 4)
gateway.restart_nodes()

wait_for(lambda: call(query, "GET", "/v1/trees/t/counts")[0] == 200, 30)
status, counts, _ = call(query, "GET", "/v1/trees/t/counts")
if status == 200:
    assert json.loads(counts)["total"] == 1
    assert "gave up the appends after" in run("status", "--url", query)[1]
    assert "gave up the appends after" in c.verify("t", gateway.store)[1]
    assert b'rootline_tree_recovered_timestamp_seconds{tree="t"}' in call(query, "GET", "/metrics")[1]
verdict(status != 200, f"the tree gives {status} half a minute after the failover")

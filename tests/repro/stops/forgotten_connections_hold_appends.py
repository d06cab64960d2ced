"""A firewall before the ingest node forgets the open connections, and drops what is sent on them. New ones work.

An append through the query node then waits for 28 s.

Promise F6: a broken link between two nodes costs little time.
Cause: the call rides a kept connection, and the probe of its link a new one (crates/engine/cluster/src/cluster/messenger.rs, `find_way`).

Expected: the append is saved within 15 s. --control forgets nothing.
"""

from rig_cut import *

c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
query, port = c.url("query0"), int(c.url("ingest0").split(":")[2])
listener, known = socket.create_server(("127.0.0.1", 0)), set()


def copy_while_known(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if source in known:
                target.sendall(data)
    if source in known:
        close(source, target)


def forward():
    while True:
        with contextlib.suppress(OSError):
            pair = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            known.update(pair)
            for ends in (pair, pair[::-1]):
                threading.Thread(target=copy_while_known, args=ends, daemon=True).start()


c.stop("ingest0", signal.SIGTERM)
c.procs["ingest0"]["command"] += ["--advertise", f"http://127.0.0.1:{listener.getsockname()[1]}"]
threading.Thread(target=forward, daemon=True).start()
c.start("ingest0")
must(query, "PUT", "/v1/trees/t")
first = stream(query, "t")
append(query, "t", [node(first, None)])
if "--control" not in sys.argv:
    known.clear()
status = call(query, "POST", "/v1/trees/t/nodes", {"nodes": [node(first + 1, first)]}, timeout=15)[0]
verdict(status != 200, "an append was not saved within 15 s")

"""D9: a node that is started with the wrong cluster token can forward no append and gets no work, but `/healthz` gives 200, so no alert fires.

Expected: that node is not ready, and the others are. --control gives it the right token.
"""

from rig import *

c, wrong = Cluster("--ingest", "2", "--query", "2", "--compact", "2", *INSTANT, "--memory", "512MiB"), []
nodes = [name for role in ("ingest", "query", "compact") for name in c.names(role)]


def restart(name, token):
    c.stop(name, signal.SIGTERM)
    c.procs[name]["env"].update(ROOTLINE_ADMIN_TOKEN="a" * 32, ROOTLINE_CLUSTER_TOKEN=token * 32)
    c.start(name)


[c.stop(name) for name in nodes]
[restart(name, "c") for name in nodes]
time.sleep(5)
is_control = "--control" in sys.argv
for odd in ("query1", "compact1", "ingest1"):
    restart(odd, "c" if is_control else "x")
    expected = {name: 503 if name == odd and not is_control else 200 for name in nodes}
    health = lambda: {name: call(c.url(name), "GET", "/healthz")[0] for name in nodes}
    time.sleep(8)
    if (found := health()) != expected:
        wrong.append(f"with another token on {odd}: {found}")
    restart(odd, "c")
verdict(bool(wrong), "; ".join(wrong))

"""A node with --drain gets SIGTERM, and then finds that its store has lost writes. It exits with 0, as after a clean stop.

Promises: F13 (a node that must not go on names the cause and exits with 1), R11 (it says so and exits).
Cause: server/src/serve.rs `run` watches `server.stopped()` only until the first signal.
Expected: exit code 1.
--control sends no SIGTERM.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("ingest0"), c.url("store0")
c.stop("ingest0", signal.SIGTERM)
c.procs["ingest0"]["command"] += ["--drain", "12"]
c.start("ingest0")
must(url, "PUT", "/v1/trees/t")
process = c.mine["ingest0"]
if "--control" not in sys.argv:
    process.terminate()
for key in objects(store):
    call(store, "DELETE", "/rootline/" + key)
while process.poll() is None:
    call(url, "GET", "/v1/trees/t")
    time.sleep(0.5)
print(*open(c.dir + "/logs/ingest-0.log").readlines()[-4:], sep="")
verdict(process.returncode != 1, f"a node whose store lost writes exits with {process.returncode}")

"""Cluster A runs for half a minute and is killed, as by a power cut. An unrelated cluster B, with its own folder and store, is started
on the same ports, as with two `rootline up` on the default port. A is then started again on other ports. Nothing is copied.

Promises: B1 and B6 (an acknowledged append survives and is seen), D1 (each prefix is its own cluster), F1 (a kill costs only time).
Cause: nothing ties a call between nodes to a store. A's roster still seats B's addresses. A's new coordinator sends its first roster to
them (cluster/membership/campaign.rs `stand`, `tell_all`), and B's nodes take any roster with a higher version
(membership/answer.rs, `Liveness::Elected`; install.rs `install`). They then beat to A's coordinator, which seats them, and the two are one
cluster from then on, over two stores. Appends are forwarded by the tree's name alone (ingest/route.rs `forward`), and saved in the other's store.
Expected: each cluster keeps its own nodes, and has every append that it has acknowledged.
--ctrl-c stops A as a terminal does. Its query and compact nodes then get two signals and keep their seats, so it often does the same.
--control stops A with SIGTERM to `up` alone, which empties its roster. An argument of digits is the first of 16 free ports.
"""

import random
import socket

from rig_store import *

folder = tempfile.mkdtemp(prefix="data-", dir=os.environ.get("WORK"))
atexit.register(shutil.rmtree, folder, True)


class Up(Cluster):
    def __init__(self, name, port):
        self.dir, self.procs, self.mine, self.owner = f"{folder}/{name}", {}, {}, os.getpid()
        if os.path.exists(self.dir + "/cluster.json"):
            os.remove(self.dir + "/cluster.json")
        self.up = subprocess.Popen(
            [BIN, "up", "--dir", self.dir, "--port", str(port), "--memory", "512MiB"],
            stdout=subprocess.DEVNULL,
            start_new_session=True,
        )
        atexit.register(self.close)
        assert wait_for(lambda: os.path.exists(self.dir + "/cluster.json"), 60)
        self.read_processes()


def are_free(ports):
    try:
        [socket.create_server(("127.0.0.1", port)).close() for port in ports]
        return True
    except OSError:
        return False


given = [int(word) for word in sys.argv[1:] if word.isdigit()]
port = (
    given[0]
    if given
    else next(p for p in iter(lambda: random.randrange(2000, 7000), 0) if are_free(range(p, p + 16)))
)
a = Up("a", port)
trees = [f"t{n}" for n in range(8)]
for tree in trees:
    must(a.url("ingest0"), "PUT", f"/v1/trees/{tree}")
time.sleep(30)
if "--control" in sys.argv:
    a.up.terminate()
elif "--ctrl-c" in sys.argv:
    os.killpg(a.up.pid, signal.SIGINT)
else:
    for name in a.procs:
        a.stop(name)
    a.up.kill()
a.up.wait()
a.procs = {}

b = Up("b", port)
for tree in trees:
    must(b.url("ingest0"), "PUT", f"/v1/trees/{tree}")
a = Up("a", port + 8)
time.sleep(8)
has_ended = [name for name in b.procs if not b.alive(name)]
assert not has_ended, f"DEFECT: the start of A has ended B's {has_ended}"
members = [member["url"] for member in must(b.url("query0"), "GET", "/v1/status")["members"]]
strangers = [url for url in members if url not in map(b.url, b.procs)]
print("A's nodes among B's members:", strangers)


def write(url, tree):
    """Opens a stream, and appends where `Rootline-Route` says, as docs/reference/api.md advises."""
    status, reply, headers = call(url, "POST", f"/v1/trees/{tree}/streams")
    if status != 200:
        return "failed"
    id = int(json.loads(reply)["first_id"])
    if (
        call(
            headers["Rootline-Route"],
            "POST",
            f"/v1/trees/{tree}/nodes",
            {"nodes": [node(id, None, ("log", "run"))]},
        )[0]
        != 200
    ):
        return "failed"
    return "lost" if call(url, "GET", f"/v1/trees/{tree}/nodes/{id}/path")[0] == 404 else "saved"


with ThreadPoolExecutor(16) as pool:
    ends = list(pool.map(write, [a.url("query0")] * 32 + [b.url("query0")] * 32, trees * 8))
lost, failed = ends.count("lost"), ends.count("failed")
verdict(
    strangers or lost,
    f"two unrelated clusters became one: of {len(ends)} appends, {lost} were acknowledged and lost, and {failed} failed",
)

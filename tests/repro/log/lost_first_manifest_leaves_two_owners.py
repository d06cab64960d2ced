"""After the loss of a new partition's manifest, a replaced owner acknowledges appends that the tree never has.

Promises B1, F2 and F6: acknowledged nodes survive, a replaced owner commits nothing, and one lost object gives no wrong answer.

The first owner is paused after its takeover, with its receipt on the way. The store loses the manifest. A second owner
finds an unwritten partition, and writes a new manifest. The first goes on while it hears from no other node.
That lasts until the manifest's next write, so the compact node is stopped. With it running, this is a race.

Cause: both manifests have the version 2. crates/engine/storage/src/partition/mod.rs, `install_manifest`, takes only a higher
version, and continuity.rs, `continues`, accepts an equal one with other content. So `confirm_epoch` and `confirm_home`
reread the manifest, and then find the epoch in the one that they remember.

Right: the first owner acknowledges nothing, or its appends stay. The control loses nothing.
"""

from rig_cut import *
from rig_store import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT)
store, others = c.url("store0"), ("ingest0", "query0")
is_sent, goes_on = threading.Event(), threading.Event()


class Link(Door):
    """No node reaches the first owner once its receipt is on the way."""

    def forward(self, caller):
        with suppress(OSError), caller, socket.create_connection(("127.0.0.1", self.port)) as node:
            threading.Thread(target=copy, args=(node, caller), daemon=True).start()
            while (data := caller.recv(65536)) and not is_sent.is_set():
                node.sendall(data)
            close(caller, node)


def delay(method, path, _):
    if is_folder_slot_write(method, path):
        is_sent.set()
        goes_on.wait(60)
    elif is_sent.is_set() and path.endswith("/roster"):
        time.sleep(5)


def write(url, key, patience):
    """The id of a new stream's first node, if that is acknowledged."""
    with suppress(RuntimeError):
        first = int(must(url, "POST", "/v1/trees/t/streams", patience=patience)["first_id"])
        append(url, "t", [node(first, None, ("log", key))], patience)
        return first


for name in ("ingest0", "ingest1", "compact0"):
    c.stop(name, signal.SIGTERM)
old, command = c.url("ingest1"), c.procs["ingest1"]["command"]
command[command.index(store)] = Proxy(store, delay).url
command += ["--advertise", Link(old).url]
c.start("ingest1")
must(old, "PUT", "/v1/trees/t?partitions=1")
of_old = ThreadPoolExecutor().submit(write, old, "old", 0)
assert is_sent.wait(30), "no receipt was written"
c.signal("ingest1", signal.SIGSTOP)
time.sleep(0.2)
(manifest,) = (key for key in objects(store, "trees/") if key.endswith("/0/manifest"))
if "--control" not in sys.argv:
    assert call(store, "DELETE", "/rootline/" + manifest)[0] == 204

c.start("ingest0")
of_new = write(c.url("ingest0"), "new", 30)
for name in others:
    c.signal(name, signal.SIGSTOP)
slots = stored_slots(store)
c.signal("ingest1", signal.SIGCONT)

# With a second commit beside its first, an owner rereads the manifest for no later one.
of_second = ThreadPoolExecutor().submit(write, old, "second", 0)
wait_for(lambda: stored_slots(store) != slots, 4, 0.05)
time.sleep(0.2)
goes_on.set()
acknowledged = {of_old.result(), of_second.result(), of_new} - {None}
assert acknowledged, "neither owner took an append"

c.stop("ingest1")
for name in others:
    c.signal(name, signal.SIGCONT)
saved = {int(row["id"]) for row in must(c.url("query0"), "GET", "/v1/trees/t/export")["nodes"]}
verdict(
    acknowledged - saved,
    f"the tree has {len(saved)} of {len(acknowledged)} acknowledged nodes; verify says: {c.verify('t')[1].splitlines()[0]}",
)

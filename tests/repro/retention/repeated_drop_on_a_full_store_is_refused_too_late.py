"""`rootline drop` fails with `conflict`, and has deleted the tree's files all the same.

Promises B1, docs/stores.md#a-full-store ("From then on no other change of the tree refuses that request") and
docs/retention.md#late-and-repeated-requests ("409 `conflict`, and it never takes effect"). The store stays full after
the deletes, as one with versioning does, so the drop gets a 503 and the command repeats it. Then the store has room,
and `rootline retain --forever` comes first and is confirmed.

Cause: `make_room_to_drop` in crates/engine/src/jobs/collect.rs forgets the revision only within one attempt. The
client's next attempt names it again.

Right result: the drop is refused and the tree is whole, or the drop succeeds. With --control nobody changes the tree.
"""

from rig_log import counted, reroute, restart
from rig_retention import *

c = small_cluster()
proxy, url, store = Proxy(c.url("store0")), c.url("ingest0"), c.url("store0")
reroute(c, "query0", proxy.url)
restart(c, "query0")
ids = campaign(url)
do("close", "t", "--url", url)
files = lambda: [key for key in objects(store) if "/0/data/" in key]
assert wait_for(lambda: files() and not described(url)["merge_lag_s"], 60, 0.1)

attempts, is_repeated, has_room = [], threading.Event(), threading.Event()


def refuse_while_full(method, path, _):
    is_refused = is_descriptor_write(method, path) and not has_room.is_set()
    return s3_error(507, "XMinioStorageFull", "full") if is_refused else None


def delay_the_repeat(method, path, _):
    if method == "DELETE":
        attempts.append(path)
        if len(attempts) > 1:
            is_repeated.set()
            has_room.wait()


proxy.answer, door = refuse_while_full, Proxy(c.url("query0"), delay_the_repeat)
dropping = ThreadPoolExecutor().submit(run, "drop", "t", "--yes", "--retry-for", 150, "--url", door.url)
assert is_repeated.wait(120), dropping.result()
if not CONTROL:
    print(do("retain", "t", "--forever", "--url", url))
has_room.set()
code, said = dropping.result()
print(said)
restart(c, "query0")
count = counted(c.url("query0"), "t")
verdict(
    code != 0 and count != len(ids),
    f"the drop was refused, the tree has {len(files())} files left, and a count of its {len(ids)} events gives {count}",
)

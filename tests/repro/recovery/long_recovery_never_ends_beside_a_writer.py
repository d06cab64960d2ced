"""A slot is lost, and seven partitions have 100 later appends each. On the stand-in's `s3` profile, `recover` needs over 30 s to write them again.
A worker keeps calling meanwhile, so its node thaws a partition, and the recovery starts again, each time.

Promise, docs/operating/recovery.md: the command may run beside a busy cluster, and makes the tree serve again.
Cause: crates/engine/admin/src/repair/recover/rewrite.rs, `write`, reads one piece at a time, and one partition after another. Nothing renews the
recovery's seal, so crates/engine/storage/src/partition/freeze.rs, `refuse_if_frozen`, takes it for killed after 30 s.
Right: the recovery ends, as it did when it kept nothing.
--control has no worker."""

# By hand: it takes four minutes

from rig_recovery import *

PARTITIONS, APPENDS, PATIENCE = 8, 100, 200
c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
root = plant(url, "t", partitions=PARTITIONS)
streams = {}
while len(streams) < PARTITIONS:
    first = stream(url, "t")
    streams[bank(first)] = first
parent = streams.pop(bank(root))
append(url, "t", [node(root + 1, root)])
slot = stored_slots(store)[-1]
append(url, "t", [node(parent, root)])
with ThreadPoolExecutor(PARTITIONS) as pool:
    for n in range(APPENDS):
        list(pool.map(lambda id: append(url, "t", [node(id, parent)]), [id + n for id in streams.values()]))
lose_while_stopped(c, slot)
c.start("compact0")
c.faults(profile="s3")


def work():
    while not IS_CONTROL:
        call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(min(streams.values()) + APPENDS, root)]})
        time.sleep(1)


threading.Thread(target=work, daemon=True).start()
began = time.time()
try:
    code, said = run("recover", *at(store), timeout=PATIENCE)
except subprocess.TimeoutExpired:
    code, said = None, "it has not ended"
logs = {place_of(slot)[0] for slot in stored_slots(store)}
print(f"after {time.time() - began:.0f} s, with {len(logs)} logs in the store: {said}")
verdict(code != 0, f"the recovery has not mended the tree in {PATIENCE} s")

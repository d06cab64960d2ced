"""An owner is frozen while its commits are on their way, and is replaced. Its successor's fences are merged, and then lost. The commits land, and
the owner wakes and acknowledges nodes that no reader ever finds.

Promise B1, F2 ("a replaced owner commits nothing more"). docs/internals/promises.md says of a lost fence only "Nothing, unless the owner that it replaced is
still stalled".

Cause: ingest/log.rs, Log::commit, takes a won slot for a commit however long ago it looked. Only the fence's presence can stop it.

Expected: whatever is acknowledged can be read.
--control deletes nothing.
All three keys of the fence are lost."""

from rig_gateway import *


def attempt():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    old, query, store, gateway = c.url("ingest0"), c.url("query0"), c.url("store0"), Gateway(c)
    fences = lambda: {key for key, size in objects(store).items() if is_slot(key) and size == FENCE_BYTES}
    must(old, "PUT", "/v1/trees/t?partitions=8")
    firsts = [stream(old, "t") for _ in range(8)]
    for a in firsts:
        append(old, "t", [node(a, None, ("log", "root"))])
    gateway.holds = lambda method, path: is_slot_write(method, path)
    sent = [
        ThreadPoolExecutor().submit(
            call,
            old,
            "POST",
            "/v1/trees/t/nodes",
            {"nodes": [node(a + 1, a, ("crash", "late"))]},
            timeout=120,
        )
        for a in firsts
    ]
    time.sleep(0.3)
    c.signal("ingest0", signal.SIGSTOP)

    new = Node("ingest", "s3://rootline", store)
    for a in firsts:
        append(
            new.url, "t", [node(a, None, ("log", "root"))]
        )  # a resend, which makes it take the partition over
    is_merged = lambda: must(new.url, "GET", "/v1/trees/t")["merge_lag_s"] == 0
    assert fences() and wait_for(is_merged, 90), "the logs were not fenced and merged"
    for key in [] if "--control" in sys.argv else fences():
        call(store, "DELETE", "/rootline/" + key)
    gateway.release()
    c.signal("ingest0", signal.SIGCONT)
    acked = [a + 1 for a, reply in zip(firsts, sent) if reply.result()[0] == 200]
    time.sleep(3)
    c.stop("query0"), c.start("query0")
    paths = [call(query, "GET", f"/v1/trees/t/nodes/{id}/path")[0] for id in acked]
    print(
        "appends:",
        [reply.result()[0] for reply in sent],
        "the paths of those acknowledged:",
        paths,
        "verify exits",
        c.verify("t")[0],
    )
    new.process.kill(), c.close()
    return paths.count(404)


if "--once" in sys.argv:
    sys.exit(10 + attempt())
# Four times in five the owner finds its time up before it reads the store's replies, so there are up to twelve attempts.
lost = 0
for _ in range(3):
    codes = (
        []
        if lost
        else [p.wait() for p in [subprocess.Popen([sys.executable, *sys.argv, "--once"]) for _ in range(4)]]
    )
    assert all(code >= 10 for code in codes), codes
    lost += sum(code - 10 for code in codes)
verdict(lost, f"{lost} nodes that a replaced owner acknowledged are unknown")

"""A backup is tested as docs/operating/deploying.md advises, by restoring it under a new prefix. The next regular backup runs meanwhile.

Promise: R8 (a restore works, beside a live cluster), and B7's rule that what may succeed later is not called final (I1: exit 75).
Cause: backup/save.rs `back_up` deletes the files of the replaced snapshot right after its swap, with no grace, and backup/restore.rs
`restore` keeps the snapshot that it first read and never looks for a newer one. It ends with exit 1 and "the stored object ... is
missing. `rootline verify` checks the whole tree", although nothing is damaged. A restore that takes longer than the time between two
backups of a busy tree can fail so every time.
Expected: the restore succeeds, or exits with 75.
--control runs the second backup after the restore.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")
backup = lambda: run(
    "backup", "t", "--store", "s3://rootline", "--endpoint", store, "--backups", "s3://rootline/safe"
)
must(ingest, "PUT", "/v1/trees/t?partitions=1")
f, is_over = stream(ingest, "t"), threading.Event()


def write():
    for i in range(10**6):
        append(ingest, "t", [node(f + i, f + i - 1 if i else None, ("log", f"line {i}"))])
        if is_over.wait(0.05):
            break


threading.Thread(target=write, daemon=True).start()
time.sleep(9)
print(backup())
# The link to the backups is slow for a while. A large restore takes far longer by itself.
slow_until = time.time() + 15
slow = Proxy(
    store, lambda method, path, _: time.sleep(1.5) if "/safe/" in path and time.time() < slow_until else None
)
with ThreadPoolExecutor() as pool:
    restoring = pool.submit(
        run,
        "restore",
        "t",
        "--store",
        "s3://rootline/new",
        "--endpoint",
        store,
        "--backups",
        "s3://rootline/safe",
        "--backups-endpoint",
        slow.url,
    )
    while not restoring.done() and "--control" not in sys.argv:
        time.sleep(3)
        print(backup())
    restored = restoring.result()
is_over.set()
print(restored)
verdict(
    restored[0] not in (0, 75),
    "a restore fails for good, and calls a sound backup damaged, because the next backup ran",
)

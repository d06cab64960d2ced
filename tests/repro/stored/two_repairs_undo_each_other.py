"""The levels have lost their files, and `verify --repair` is started twice, as by two people who got the same alert. One alone
takes a few seconds. Together they take each other's claims away, for minutes.

Promises: R2 and R3 (`--repair` exits with 0 if the tree was repaired).
Cause: every repair claims as holder 0, and a worker revoked its holder's claims that were not its own (jobs/worker.rs, update).
Expected: both end within 30 s, and the tree is sound.
--control starts one.
"""

import rig_arrow
from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store = c.url("ingest0"), c.url("store0")
must(url, "PUT", "/v1/trees/t?partitions=1")
rig_arrow.chain(url, "t", 200_000)
time.sleep(2)
assert rig_arrow.settle(url, "t")
for key in objects(store):
    if "/runs/data/" in key:
        call(store, "DELETE", "/rootline/" + key)
c.faults(profile="s3")

command = [BIN, "verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", store]
repairs = [subprocess.Popen(command, env=KEYS) for _ in range(1 if "--control" in sys.argv else 2)]
wait_for(lambda: all(repair.poll() is not None for repair in repairs), 30)
codes = [repair.poll() for repair in repairs]
for repair in repairs:
    repair.kill()
verdict(set(codes) != {0}, f"after 30 s the repairs' exit codes are {codes}")

"""A tenth of the store's keys take 2 s, as when one of its shards is busy. Eight writers each send one small batch after another.

Promise F12 (CHANGELOG.md 0.4.0: "a slow store no longer stops appends"). This release keeps less of its rate than 0.3.0, which OLD_ROOTLINE names.
The two run in turn, three times each.

Likely cause: ingest/log.rs, Log::commit. A commit waits for the keys of the two slots before it, where 0.3.0 waited for one. So one slow slot holds up three
commits, not two. After each such wait the log counts as silent, and for a second its reads come before the write, with the witness's, not beside it.

Expected: at least four fifths of the older program's rate.
--control has no slow keys."""

# By hand: it measures a rate.
# Needs: OLD_ROOTLINE

import rig
from rig import *

NEW, SECONDS = rig.BIN, int(os.environ.get("SECONDS_EACH", 22))


def rate(program):
    rig.BIN = program
    c = Cluster(*SMALL, "--memory", "512MiB")
    url = c.url("ingest0")
    c.stop("store0")
    c.procs["store0"]["command"][0] = NEW  # the older stand-in has no slow keys
    c.start("store0")
    must(url, "PUT", "/v1/trees/t?partitions=8")
    firsts = [stream(url, "t") for _ in range(8)]
    assert c.faults(slow_key_rate=0 if "--control" in sys.argv else 0.1, slow_key_ms=2000) in (200, 204)
    end = time.time() + SECONDS

    def write(first):
        id = first
        while time.time() < end:
            id += (
                call(
                    url,
                    "POST",
                    "/v1/trees/t/nodes",
                    {"nodes": [node(id, None, ("log", "step"))]},
                    timeout=max(0.1, end - time.time()),
                )[0]
                == 200
            )
        return id - first

    batches = sum(ThreadPoolExecutor(8).map(write, firsts))
    c.close()
    return round(batches / SECONDS, 1)


old, new = zip(*[(rate(os.environ["OLD_ROOTLINE"]), rate(NEW)) for _ in range(3)])
print("batches a second: the older program", old, "this one", new)
verdict(sum(new) < 0.8 * sum(old), f"appends run at {sum(new) / sum(old):.0%} of the older program's rate")

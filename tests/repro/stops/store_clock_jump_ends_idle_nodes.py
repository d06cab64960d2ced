"""F8: no process ends by itself. The store's clock jumps forward by over a week, and the next node to start ends the idle ones.

The newcomer deletes their witnesses, although they serve in the roster. Each exits at its next request, and says wrongly that
the store "has lost a write". F1 names only a clock that is a day wrong, but no document says that a larger step costs nodes.

Cause: crates/engine/cluster/src/store/witness.rs, `delete_ended`, goes by the objects' times alone, and spares no member of the roster.

Expected: the query node answers. --control moves the clock by one day.
"""

# Needs: faketime

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
must(c.url("ingest0"), "PUT", "/v1/trees/t")
c.stop("store0")
c.procs["store0"]["env"] |= {
    "LD_PRELOAD": subprocess.getoutput("faketime -m -f +0 printenv LD_PRELOAD"),
    "FAKETIME": "+1d" if "--control" in sys.argv else "+8d",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
c.start("store0")
before = objects(c.url("store0"), "witnesses/").keys()
Node("query", "s3://rootline", c.url("store0"))
wait_for(lambda: before - objects(c.url("store0"), "witnesses/").keys(), 8)
time.sleep(2)
status, body, _ = call(c.url("query0"), "GET", "/v1/trees/t")
verdict(wait_for(lambda: not c.alive("query0"), 5), f"the query node has ended, after {status} {body[:200]}")

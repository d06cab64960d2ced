"""A dead node's log is whole, listed, and vouched for by its witness. The store denies its later slots, and gives a few more each time
that they are listed, as MinIO does while it heals. A count then takes a denied slot for the log's end, and answers with a shorter tree.

Promises B6, B7 and H5. docs/stores.md says that Rootline notices a store which denies objects that it has, and gives an error.

Cause: Partition::prove_end (crates/engine/src/log/partition/follow.rs) takes a stop that has moved twice for a busy writer
(MOST_OVERTAKEN). From then on it skips End::is_passed, and with it both the listing and the witness.

Expected: all nodes, or an error.
--control denies the same slots throughout."""

# Open: denied reads pass for the end of a log

from rig_log import *

c = small_cluster()
store, query = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM), c.stop("query0", signal.SIGTERM)
Chain(c.url("ingest0"), "t").grow(20)
time.sleep(5)
c.stop("ingest0")
log, given = place_of(stored_slots(store)[0])[0], 4


def heal_slowly(method, path, _):
    global given
    after = place_of(urllib.parse.parse_qs(urllib.parse.urlsplit(path).query).get("start-after", [""])[0])
    if after == (log, given - 1) and not CONTROL:
        given += 2
    return (
        NO_SUCH_KEY
        if method == "GET" and "?" not in path and is_slot(path) and place_of(path)[1] >= given
        else None
    )


reroute(c, "query0", Proxy(store, heal_slowly).url)
c.start("query0")
total = counted(query, "t", patience=0)
print(f"the store gives {given} of {len(stored_slots(store))} slots, and the count is {total}")
verdict(
    isinstance(total, int) and total != 20, f"counts give {total} of 20 acknowledged nodes, with no error"
)

"""F12: a full link does not stop appends. A large commit "has one copy at a time", and nothing that is slow adds load.

One batch of 24 MB goes over a link of 1.5 MB/s, which needs 16 s, or 32 s beside one copy. But every copy that is "begun afresh"
goes on sending, so the commit shares the link with ever more of them, and takes minutes. One that needs over about 30 s by itself
passes the 280 s after which the owner gives the partition up, and is never saved.

Cause: crates/engine/cluster/src/store/traffic/mod.rs aborts `only_copy`, which only drops the request's future. Hyper has the whole body in its
buffer by then, and flushes that before it closes the connection (server/src/store/connector.rs).

Expected: at most two uploads at a time, and the batch is saved. --control gives the link 30 MB/s.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, store = c.url("ingest0"), f":{int(c.url('store0').split(':')[2]):04X}"
must(url, "PUT", "/v1/trees/t")
batch = [node(stream(url, "t"), None, *[("log", os.urandom(1_000_000).hex()) for _ in range(24)])]
c.stop("compact0")


def uploads():
    """The connections to the store that are still open, and have bytes waiting."""
    rows = [line.split() for line in open("/proc/net/tcp")][1:]
    return sum(row[2].endswith(store) and row[3] == "01" and int(row[4][:8], 16) > 100_000 for row in rows)


c.faults(links={"ingest-0": 30e6 if "--control" in sys.argv else 1.5e6})
saved = threading.Event()
threading.Thread(target=lambda: (append(url, "t", batch), saved.set()), daemon=True).start()
is_late = not saved.wait(45)
verdict(
    is_late and uploads() > 3,
    f"the batch was not saved in 45 s, and {uploads()} uploads of it share the link",
)

"""When writers offer more than the ingest node's link to the store carries, appends stop altogether, while the link stays full.

Promise F12: "A full link or a slow store no longer stops appends. ... slow transfers are neither copied again and again nor given up"
(CHANGELOG.md 0.4.0). Also M4 and M11: an overloaded node "keeps working", and nothing that a slow node does adds load.

The link carries 8 MB/s, which is four batches a second. 64 writers have one batch of 2 MB in flight each, and retry as they are told.

Cause: store/traffic/mod.rs. Class::Commit does not wait for room on the link (Class::can_wait), and is given up after 7 s plus four times its
transfer at 45 MB/s (run_in_turn), however well its bytes are moving. All 8 partitions send a slot of over 8 MiB (ingest/log.rs, slot_bytes) at once, share the
link, and are all given up at about 80%. The owner then gives each partition up (Log::write_waiting) and drops its queue; the writers resend, and the
same happens again. It sets in once a node's slots in flight exceed about 7.7 s of its link, so more partitions bring it to faster links.

Expected: batches are saved at about the link's rate, and the excess waits or gets 429.
--control has 16 writers on the same link, which is then just as full."""

# By hand: it measures a rate.

import random
from collections import Counter

from rig_arrow import *

WRITERS, NODES, LINK, SECONDS = 16 if "--control" in sys.argv else 64, 2000, 8e6, 70
c = Cluster(*SMALL, "--memory", "2GiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
firsts = [stream(url, "t") for _ in range(WRITERS)]
bodies, acks, refusals = pa.array([random.randbytes(1000) for _ in range(NODES)], pa.binary()), [], Counter()


def write(first):
    for at in range(first, first + 10**9, NODES):
        parents = ids(at - 1, NODES)
        parents[0] = NONE if at == first else parents[0]
        data = batch(at, parents, "log", bodies)
        while (reply := call(url, "POST", "/v1/trees/t/nodes", data, {"Content-Type": ARROW}))[0] != 200:
            refusals[reply[0]] += 1
            time.sleep(
                (json.loads(reply[1])["error"].get("retry_after_ms", 0) / 1000 if reply[0] else 0)
                + random.random()
            )
        acks.append(time.time())


c.faults(links={"ingest": LINK})
began = time.time()
for first in firsts:
    threading.Thread(target=write, args=(first,), daemon=True).start()
time.sleep(SECONDS)
by_ten = [sum(start <= at - began < start + 10 for at in acks) for start in range(0, SECONDS, 10)]
print(
    f"batches acknowledged in each 10 s: {by_ten}; the link carries {10 * LINK / NODES / 1000:.0f}. Refusals: {dict(refusals)}"
)
print(
    f"{metric(c, 'ingest0', 'rootline_takeovers_total'):.0f} takeovers of 8 partitions; {metric(c, 'ingest0', 'rootline_store_written_bytes_total') / 1e6:.0f} MB offered to the store"
)
share = sum(by_ten[2:]) * NODES * 1000 / LINK / (SECONDS - 20)
verdict(
    share < 0.25, f"on a full link, acknowledged appends used {share:.0%} of it in the last {SECONDS - 20} s"
)

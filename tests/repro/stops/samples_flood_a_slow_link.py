"""400 writers send batches of 100 kB through a query node. Its link to the owner carries 8 Mbit/s, and queues 100 packets, as a router does.

0.6.0 saves at the link's rate. Now so many batches are begun that the link loses the probes too. The owner "cannot be reached", and
nothing is saved for 10 s or more at a time, though the link is never down.

Promises: F12 (a full link does not stop appends) and M11 (slowness adds no load). CHANGELOG.md: forwarded batches are saved at the link's rate.
Cause: a sample is a few packets, which TCP sends at once, whatever its share (crates/engine/cluster/src/cluster/forwards.rs, `sample`). So it takes about
one queue's time, and each that arrives doubles the width, with no bound. Then a batch that is given up within 2 s counts as a quick
arrival (`Passage::drop`), which keeps the width up while all are sent again.

Expected: the owner is always reached, and no 5 s pass without a saved batch. --control has 8 writers.
"""

# By hand: the link's losses are random, so a run may miss it. It makes a network namespace of its own.
# Needs: tc

import base64
from itertools import count, pairwise

from rig import *

WRITERS, BYTES, SECONDS = 8 if "--control" in sys.argv else 400, 100_000, 45
if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, "--inside"])


def shell(*lines):
    for line in lines:
        subprocess.run(line.split(), check=True)


def write(first):
    for id in count(first):
        body = base64.b64encode(os.urandom(BYTES * 3 // 4)).decode()
        batch = json.dumps({"nodes": [node(id, None, ("log", body))]}).encode()
        while (reply := call(query, "POST", "/v1/trees/t/nodes", batch))[0] != 200:
            refusals.append(reply[1])
            time.sleep(0.5)
        saved.append(time.time())


shell(
    "ip link set lo up mtu 1500 gso_max_size 1500 gso_max_segs 1",
    "ip route change local 127.0.0.1 dev lo table local proto kernel scope host src 127.0.0.1 congctl cubic",
)
c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB")
query, port = c.url("query0"), c.url("ingest0").split(":")[2]
must(query, "PUT", "/v1/trees/t")
firsts, saved, refusals = [stream(query, "t") for _ in range(WRITERS)], [time.time()], []
shell(
    "tc qdisc add dev lo root handle 1: htb",
    "tc class add dev lo parent 1: classid 1:1 htb rate 8mbit",
    "tc qdisc add dev lo parent 1:1 pfifo limit 100",
    f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1",
)
for first in firsts:
    threading.Thread(target=write, args=[first], daemon=True).start()
time.sleep(SECONDS)
pause = max(later - earlier for earlier, later in pairwise([*saved, time.time()]))
unreached = sum(b"cannot be reached" in refusal for refusal in refusals[:])
said = f"{len(saved) - 1} batches were saved, none for {pause:.0f} s, and {unreached} did not reach the owner"
print(said)
verdict(pause > 5 or unreached, said)

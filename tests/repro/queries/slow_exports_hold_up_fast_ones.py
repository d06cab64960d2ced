"""A tree has 24 nodes with an event of 4 MiB. Four clients export it as JSON and read at 2 MB/s. A fifth exports it as Arrow, as fast as it can.

Alone that takes under a second. Beside the others it takes about 20, on an idle node with the default --memory. With 0.4.0 they cost it nothing.

Promise: M8 (a slow reader "keeps no memory that others need"; operating.md says so of paths).
Cause: query/across/large.rs. Each part over 4 MiB waits in one queue for `Pools::sending`, which has room for about one part in JSON.
A slow client keeps its turn for over 0.5 s, and the fast one goes to the back of the queue for each part. So do unions of ordinary long paths.
Expected: the fast export takes no more than 5 s and three times as long as it does alone.
--control: the four clients read a path.
"""

from rig_arrow import *

NODES = 24
c = Cluster(*SMALL, *INSTANT)
query, done = c.url("query0"), threading.Event()
must(query, "PUT", "/v1/trees/t")
first = chain(query, "t", NODES, bodies=os.urandom(2048).hex().encode() * 1024, step=4)
settle(query, "t", 15)


def fast():
    began = time.time()
    assert call(query, "GET", "/v1/trees/t/export", headers={"Accept": ARROW})[0] == 200
    return time.time() - began


def slow():
    connection = http.client.HTTPConnection(query[7:])
    what = f"nodes/{first + NODES - 1}/path" if "--control" in sys.argv else "export"
    connection.request("GET", f"/v1/trees/t/{what}")
    reply = connection.getresponse()
    while not done.wait(0.05) and reply.read(100_000):
        pass
    connection.close()


alone = fast()
for _ in range(4):
    threading.Thread(target=slow, daemon=True).start()
time.sleep(2)
beside = fast()
done.set()
print(f"{alone:.1f} s alone, {beside:.1f} s beside four slow clients")
verdict(beside > 5 + 3 * alone, f"an export of {alone:.1f} s takes {beside:.1f} s beside four slow ones")

"""One caller that gives up on its appends while the store is slow makes a node refuse everybody's for most of a minute after it is well.

A thousand workers of one caller send batches of 70 kB through a query node, as behind a load balancer. They wait 1 s for an answer, then
hang up and send the batch again. The store takes 1 s longer for each request, for about 20 s. Once it is well and the workers have gone,
the idle node still answers each append of any caller and tree with 429 "too many calls to the node at ... are unanswered". No call is open
then, the owner is idle, and `/healthz` passes, so a balancer keeps sending to it.

Promises: F3 (appends resume within 5 s), M10 (callers get equal shares) and M3 (clients never keep out the calls between nodes).
Cause: crates/server/src/transport/peers.rs, `call_within`. A forwarded call of over 64 KiB whose client leaves keeps one of the 16,000
`PORTS` for that owner for 60 s. All callers draw on those with no share, and so do the node's own calls, such as questions about parents.
Right result: another caller's appends resume within 5 s of the fault's end; the script allows 10. --control has batches of 60 kB.
"""

# Open: abandoned appends shut a node off from its owner
# By hand: it times something, or takes much of the machine
import resource
import socket
import struct

from rig_doors import *

WORKERS, BODY, FILES = (
    1000,
    "x" * (60_000 if CONTROL else 70_000),
    resource.getrlimit(resource.RLIMIT_NOFILE)[1],
)
resource.setrlimit(resource.RLIMIT_NOFILE, (min(FILES, 20_000), FILES))
c = Cluster(*SMALL)
url = c.url("query0")
must(url, "PUT", "/v1/trees/t?partitions=1")
light = LightWriter(url)
light.start()


def request(_):
    body = json.dumps({"nodes": [node(stream(url, "t"), None, ("log", BODY))]})
    head = f"POST /v1/trees/t/nodes HTTP/1.1\r\nHost: localhost\r\nRootline-Caller: workers\r\nContent-Length: {len(body)}"
    return f"{head}\r\n\r\n{body}".encode()


requests = list(ThreadPoolExecutor(300).map(request, range(WORKERS)))
assert c.faults(slow_key_rate=1, slow_key_ms=1000) == 200
began, waiting, sent, given_up, is_last_round = time.time(), collections.deque(), 0, 0, False
last_given_up = began
while waiting or not is_last_round:
    is_refused = given_up > 10_000 and time.time() > last_given_up + 2
    is_last_round |= is_refused or given_up > 20_000 or time.time() > began + 50
    if len(waiting) == WORKERS or is_last_round:
        since, connection = waiting.popleft()
        time.sleep(max(0, since + 1 - time.time()))
        try:
            connection.recv(12, socket.MSG_DONTWAIT)
        except BlockingIOError:
            given_up, last_given_up = given_up + 1, time.time()
        connection.close()
    if not is_last_round:
        connection = socket.create_connection(("127.0.0.1", int(url.rpartition(":")[2])))
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.sendall(requests[sent % WORKERS])
        waiting.append((time.time(), connection))
        sent += 1
assert c.faults() == 200
ended = time.time()
print(f"the store was slow for {ended - began:.0f} s, and the workers gave up {given_up} of {sent} requests")
time.sleep(3)
saved, health = len(light.waits), call(url, "GET", "/healthz")[0]
wait_for(lambda: len(light.waits) > saved, 90, 0.05)
pause = time.time() - ended
light.end()
verdict(
    pause > 10,
    f"another caller's appends resumed {pause:.0f} s after the fault had ended, while /healthz gave {health}",
)

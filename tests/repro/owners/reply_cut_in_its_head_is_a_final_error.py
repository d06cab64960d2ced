"""A connection closes in the middle of a reply's HTTP head, once. The Python client raises the final `UnexpectedReply`, which says that
this "is not a Rootline node". That fails a path, a count, and any call whose reply is JSON.

Promises P1 and B7: a broken connection is retried.
Cause: `http.client` takes the connection's end for the end of the head, and then reads an empty body, since it has seen no length.
python/src/rootline/connections.py, `Pool.exchange`, does not check that the head was whole, so `Reply.json` in transport.py gets b"".

Expected: the calls are retried, and succeed. --control cuts the reply in its body.
"""

# Open: reply cut in its head is a final error

import rootline
from rig_owners import *

ingest, is_armed = start_node("ingest", start_store()).url, threading.Event()


def cut_once(link, data, is_reply):
    if is_reply and is_armed.is_set() and data.startswith(b"HTTP/1.1 200"):
        is_armed.clear()
        link.is_cut = True
        return data[: data.index(b"\r\n\r\n") + 5] if CONTROL else data[:30]
    # The client is to stay on this way, as behind a load balancer.
    return re.sub(rb"(?i)rootline-route: .*\r\n", b"", data) if is_reply else data


must(ingest, "PUT", "/v1/trees/t")
first = stream(ingest, "t")
append(ingest, "t", [node(first, None, ("log", "root"))])
client, failures = rootline.Client(Relay(ingest, cut_once).url), []
tree = client.tree("t")
for attempt in (lambda: tree.path(first), tree.counts):
    is_armed.set()
    try:
        attempt()
    except rootline.FinalError as error:
        failures.append(error)
    assert not is_armed.is_set()
verdict(failures, f"{len(failures)} of 2 calls got a final error from one cut reply: {failures}")

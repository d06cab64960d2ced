"""With one store, a node exits if its witness is lost while the reply to its last write is on the way.

Promise F7: a lost witness is written again.

Cause: crates/engine/cluster/src/store/witness.rs. `write_again` puts back the last confirmed count, N. Then the late reply lets
`raise` take N + 1 for confirmed, and the next `check` takes the stored N for a store that has gone back.

Right: the node goes on. The control delays the same reply, and loses nothing.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT)
store = c.url("store0")
is_armed, may_answer, written = threading.Event(), threading.Event(), []


def delay_one_reply(method, path, headers):
    if method == "PUT" and "/witnesses/" in path and "If-Match" in headers and is_armed.is_set():
        reply = call(store, method, path, headers.body, dict(headers))
        written.append(path)
        may_answer.wait(30)
        # The write that has landed is answered before its hedges.
        time.sleep(0 if reply[0] == 200 else 1)
        return reply


query = Node("query", "s3://rootline", Proxy(store, delay_one_reply).url)
must(query.url, "PUT", "/v1/trees/t")
assert wait_for(lambda: len(must(query.url, "GET", "/v1/status")["members"]) == 4, 30)


def has_ended():
    call(query.url, "GET", "/v1/trees/t/counts")
    return query.process.poll() is not None


is_armed.set()
assert wait_for(lambda: has_ended() or written, 30, 0.1), "the witness was not written"
if "--control" not in sys.argv:
    assert call(store, "DELETE", written[0])[0] == 204
wait_for(has_ended, 1.5, 0.1)
may_answer.set()
verdict(wait_for(has_ended, 10), "the node exited: " + query.said().splitlines()[-1][:120])

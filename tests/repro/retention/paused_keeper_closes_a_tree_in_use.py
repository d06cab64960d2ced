"""A keeper that wakes from a pause closes a tree that is being written, and its policy then drops it.

Promises E7 and F1: a policy acts only after its time since the last append, and a pause costs only time.
The compact node is paused as it is about to close an idle tree. The campaign goes on, with ten acknowledged appends a
second. 4 s later the node wakes and closes the tree. The writer gets `closed`, so the tree falls idle and is dropped.

Cause: `Retention::apply` in crates/engine/src/retention/policy.rs counts the nodes before `expire` closes the tree, and
`carry_out` checks only that the descriptor still has the policy. Appends do not change the descriptor, and a close
cannot be taken back if the count has changed.

Right result: the writer is not refused within the policy's time of an acknowledged append.
With --control the campaign goes on before the policy is due, and the node is paused then.
"""

# Open: paused keeper closes a tree in use

from rig_retention import *

AFTER, PAUSE = 6, 4
c = small_cluster()
url = c.url("ingest0")
c.stop("compact0", signal.SIGTERM)
link = Proxy(c.url("store0"))
keeper, paused = Node("compact", "s3://rootline", link.url), threading.Event()


def pause():
    if not paused.is_set():
        paused.set()
        keeper.process.send_signal(signal.SIGSTOP)
        threading.Timer(PAUSE, keeper.process.send_signal, [signal.SIGCONT]).start()


def pause_at_the_close(method, path, _):
    """The audit line comes just before the write. That fails once, as if it had not left the node yet."""
    if is_descriptor_write(method, path) and not paused.is_set():
        time.sleep(0.01)
        if re.search(r"close.*its policy", os.pread(keeper.log.fileno(), 1 << 20, 0).decode()):
            pause()
            return s3_error(503, "ServiceUnavailable", "try again")
    return None


ids = campaign(url)
link.answer = pause_at_the_close
do("retain", "t", "--after", f"{AFTER}s", "--drop", "--url", url)
if CONTROL:
    time.sleep(AFTER / 2)
    pause()
assert paused.wait(60), "the policy never acted"
end, status, resumed = time.monotonic() + PAUSE + 15, 200, 0
while status == 200 and time.monotonic() < end:
    status, reply = ask(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(ids[-1] + 1 + resumed, ids[0])]})
    if status == 200:
        resumed, last = resumed + 1, time.monotonic()
        time.sleep(0.1)
is_cut_off = resumed and status != 200 and (idle := time.monotonic() - last) < AFTER
assert wait_for(lambda: described(url)["state"] == "dropped", 60), "the policy never acted"
verdict(
    is_cut_off,
    is_cut_off
    and f"a policy of {AFTER} s gave the writer `{reply['error']['code']}` {idle:.1f} s after the last of"
    f" {resumed} new appends, and then dropped all {len(ids) + resumed} nodes",
)

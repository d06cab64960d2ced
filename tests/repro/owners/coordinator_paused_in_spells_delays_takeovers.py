"""The coordinator, a compact node, stands still for 0.4 s at a time, as on a machine that is short of CPU. An ingest node is killed.
Its appends wait for about 15 s beside a sound ingest node. 0.7.0 takes under 5 s.

Promise F3: appends resume within 3 s of a kill, even if the coordinator is gone too.
Cause: crates/engine/src/cluster/membership/state.rs, `excuse_own_stall`, takes each of the coordinator's pauses off the dead node's
silence, although all others have answered since. And `doubts_coordinator` keeps a coordinator that answers within 0.5 s.

Expected: the appends resume within 7 s. --control stops the coordinator for good, so that it is replaced.
"""

# Open: coordinator paused in spells delays takeovers
# By hand: It times a takeover.

from rig_owners import *

store = start_store()
coordinator, query, owner, *_ = [
    start_node(role, store) for role in ("compact", "query", "ingest", "ingest", "compact")
]
settle(query.url, 5)
assert coordinator_known_to(query) == coordinator.url
must(query.url, "PUT", "/v1/trees/t")
appender = Appender(query.url, "t", stream_at(query.url, "t", owner.url))


def pause_in_spells():
    while True:
        coordinator.process.send_signal(signal.SIGSTOP)
        time.sleep(1000 if CONTROL else 0.4)
        coordinator.process.send_signal(signal.SIGCONT)
        time.sleep(0.01)


threading.Thread(target=pause_in_spells, daemon=True).start()
time.sleep(3)
owner.end()
since = time.time()
wait_for(lambda: appender.saved(since), 60, pause=0.1)
wait = appender.longest_wait(since)
print(
    f"the longest wait: {wait:.1f} s; the coordinator is the same: {coordinator_known_to(query) == coordinator.url}"
)
verdict(wait > 7, f"a killed owner's appends waited for {wait:.0f} s")

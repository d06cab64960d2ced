"""The coordinator alone is paused for 0.6 s. Ten seconds later three of six ingest nodes are killed, and none has ever stalled.
The streams of one of them wait for over 3 s.

Promise F3, CHANGELOG.md: "With half of the nodes left, appends resume within 3 s".
Cause: `Pulse::excuse` notes every member as late when their observer has stood still. So for 20 s `do_all_stall` holds, and
`is_waited_for` in crates/engine/cluster/src/cluster/coordinator.rs gives the third dead node 3.2 s.
Right: all resume within 3 s. The control pauses nobody.
"""

# By hand: it is timed

from rig_owners import *

store = start_store()
coordinator, query, *owners = [start_node(role, store) for role in ["compact", "query", *["ingest"] * 6]]
settle(query.url, 8)
must(query.url, "PUT", "/v1/trees/t?partitions=6")
appenders = [
    Appender(query.url, "t", stream_at(query.url, "t", owner.url), pause=0.2) for owner in owners[:3]
]
if not CONTROL:
    coordinator.process.send_signal(signal.SIGSTOP)
    time.sleep(0.6)
    coordinator.process.send_signal(signal.SIGCONT)
time.sleep(10)
since = time.time()
for owner in owners[:3]:
    owner.process.kill()
wait_for(lambda: all(appender.saved(since) for appender in appenders), 20)
waits = sorted(round(appender.longest_wait(since), 1) for appender in appenders)
print("the longest waits:", waits)
verdict(waits[-1] > 3, f"appends have waited for {waits[-1]} s")

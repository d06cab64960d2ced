"""A cluster has two stores, and the clock of the first is eight days ahead. Each node that starts deletes every witness in the other
store, its own included. So all running nodes exit, saying wrongly that the store "has lost a write", and none can be started again.

Promise F1: wrong clocks cost time. F16 lets a node exit only if a store is emptied or goes back.
Cause: crates/engine/src/store/witness.rs, `delete_ended`, compares the times of the witnesses in all stores with that of the node's
own witness in the first store. With several stores, `find` does not write a deleted witness again.

Expected: no node ends, and appends go on. --control sets that clock ahead by one day.
"""

# Open: one stores wrong clock ends every node
# Needs: faketime

from rig_owners import *

offset = FOLDER + "/offset"
with open(offset, "w") as file:
    file.write("+0")
clock = {
    "LD_PRELOAD": subprocess.getoutput("faketime -m -f +0 printenv LD_PRELOAD"),
    "FAKETIME_TIMESTAMP_FILE": offset,
    "FAKETIME_CACHE_DURATION": "1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}
stores = f"{start_store(env=clock)},{start_store()}"
nodes = [start_node(role, stores) for role in ("query", "ingest", "ingest")]
query = nodes[0].url
assert wait_for(lambda: len(serving(query)) == 3, 30)
must(query, "PUT", "/v1/trees/t?partitions=32")
appenders = [Appender(query, "t", stream_at(query, "t", owner.url)) for owner in nodes[1:]]

with open(offset + ".new", "w") as file:
    file.write("+1d" if CONTROL else "+8d")
os.replace(offset + ".new", offset)
time.sleep(8)
assert all(member.is_alive() for member in nodes)

nodes.append(start_node("compact", stores, wait=False))
wait_for(lambda: not any(member.is_alive() for member in nodes), 20)
since = time.time()
time.sleep(3)
ended = [member for member in nodes if not member.is_alive()]
for member in ended:
    print(member.said().splitlines()[-1][:250])
saved = sum(appender.saved(since) for appender in appenders)
verdict(
    ended or not saved,
    f"after one more node was started, {len(ended)} of 4 have ended, and {saved} appends were saved in 3 s",
)

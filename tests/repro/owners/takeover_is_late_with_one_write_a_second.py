"""The store takes one write a second to a name, as Google's and R2 do. An ingest node is killed, and its appends wait for longer than
the 3 s that are promised. docs/stores.md says only that takeovers "take longer" there.

Promise F3: appends resume within 3 s of one kill.
Cause: a takeover writes the partition's manifest twice, to seal it and to swap it, and
crates/engine/src/store/traffic/pace.rs keeps those 1.1 s apart.

Expected: the appends resume within 3 s of each of three kills. --control uses S3's profile.
"""

# Open: takeover is late with one write a second
# By hand: It times takeovers.

from rig_owners import *

store = start_store("s3" if CONTROL else "one-write-a-second")
owners = [start_node("ingest", store)]
query, _ = [start_node(role, store).url for role in ("query", "compact")]
owners += list(ThreadPoolExecutor().map(lambda _: start_node("ingest", store), range(3)))
settle(query, 6)
must(query, "PUT", "/v1/trees/t")
appenders = [Appender(query, "t", stream(query, "t")) for _ in range(8)]
waits = []
for owner in owners[:3]:
    time.sleep(5)
    owner.end()
    since = time.time()
    wait_for(lambda since=since: all(appender.saved(since) > 3 for appender in appenders), 60)
    waits.append(round(max(appender.longest_wait(since) for appender in appenders), 1))
print("the longest waits:", waits)
verdict(max(waits) > 3, f"after three single kills, appends waited for {waits} s")

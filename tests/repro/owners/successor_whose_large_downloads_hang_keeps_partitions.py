"""On one ingest node's way to the store, replies over 1,400 bytes never arrive, as with a wrong packet size. Another ingest node is killed.
The first cannot read that one's log, but keeps its share of the partitions. So their appends stop for as long as the fault lasts,
beside a sound ingest node. 0.7.0 moves them after 8 s.

Promises F1 and F3. docs/architecture.md: a member that "makes no progress at the store" is suspended if the others do better.
Cause: crates/engine/src/store/liveness.rs, `probe`, reads only keys that are absent, and crates/engine/src/store/traffic/mod.rs,
`note_stall`, keeps the size of commits alone. So each probe passes, while each takeover fails.

Expected: the sound node takes the partitions over. --control loses no reply.
"""

# Open: successor whose large downloads hang keeps partitions

from rig_owners import *

store = start_store()


def answer(method, path, headers):
    if method == "GET":
        reply = call(store, method, path, None, dict(headers))
        if len(reply[1]) > 1400:
            time.sleep(1000)
        return reply


check_takeover_by(store, answer)

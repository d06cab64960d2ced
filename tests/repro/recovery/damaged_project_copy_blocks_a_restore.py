"""A backup has its project's record twice, and one bit of one copy is flipped. The tree can then be neither restored nor backed up there,
although its files, the other copy and the live record are all sound. The message names `projects/raft.copy` as if it were the store's,
and advises `rootline verify`, which finds nothing.

Promises R2 and R4. docs/operating/recovery.md names only `snapshot` as an object whose damage stops backups, and gives no remedy for this one.
Cause: crates/engine/storage/src/project/stored.rs, `load`, fails if either copy is damaged. backup/project.rs uses it in both directions, and
only the live store has a repair.
Right: the restore takes the sound copy, and the next backup writes the damaged one again, as it does with any other file.
--control damages nothing."""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
plant(url, "raft", ("crash", "lost write"))
do("rules", "raft", "--mask", "bob", "--url", url)
do(*backup(store, "raft"))

path = "/backups/backups/raft/projects/raft.copy"
status, content, _ = call(store, "GET", path)
assert status == 200
assert call(store, "PUT", path, content[:-1] + bytes([content[-1] ^ (not IS_CONTROL)]))[0] == 200

restored, backed_up = show(*restore(store, "raft"))[0], show(*backup(store, "raft"))[0]
do("verify", "raft", "--repair", *at(store))
verdict(restored or backed_up, f"restore exits with {restored}, and the next backup with {backed_up}")

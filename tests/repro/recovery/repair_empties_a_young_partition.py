"""A partition that has never been merged loses its manifest and its receipt. All its slots are sound, and calls get `corrupt`. As
docs/operating/recovery.md advises, the operator runs `verify --repair`. That calls the tree sound, and the partition is empty from then on.
`rootline recover` (--recover) does the same, and says that the logs have no gap. The collector then deletes the slots.

Promise B1, and docs/operating/recovery.md: `verify` never gives up an append, and `recover` reports and sets aside what it gives up.
Cause: crates/engine/storage/src/partition/receipts.rs, note_first_epoch, writes `ends/P` as a restore does.
lost_fence.rs, epoch_that_begins_after, takes that for the record of a restored log, and writes a fence in the receipt's place.
Expected: all nodes, `corrupt`, or a recovery that says what it gave up.
--control loses only the manifest."""

from rig_log import *
from rig_recovery import at, show

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
chain = Chain(url, "t").grow(20)
c.stop("ingest0"), c.stop("query0")
(receipt,) = receipts(store)
for key in [partition_folder(receipt) + "manifest"] + ([] if CONTROL else [receipt]):
    assert call(store, "DELETE", "/rootline/" + key)[0] == 204

command = ["recover"] if "--recover" in sys.argv else ["verify", "t", "--repair"]
code, said = show(*command, *at(store))
for name in "ingest0", "query0", "compact0":
    c.start(name)
total = counted(url, "t")
verdict(
    isinstance(total, int) and total < chain.count and "gave up" not in said,
    f"{command[0]} exits with {code} and reports no loss, and counts then give {total} of {chain.count} acknowledged nodes",
)

"""The store answers two conditional writes of `rootline recover` with 409, as S3 may. The command says that a receipt has moved to
`strays/` and exits with 0, but the receipt is still there.

Promises R8 and R9 (`recover` sets the rest aside, and exits with 1 if damage remains).

Cause: Partition::set_strays_aside (crates/engine/src/log/partition/give_up.rs) ignores that Store::replace has returned false.

Expected: the write is repeated, or the command fails.
--control refuses no write."""

# Open: recovery reports a move that a 409 refused

from rig_log import *

c = small_cluster()
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
c.stop("compact0", signal.SIGTERM)
chain = Chain(ingest, "t").grow(4)
slot = stored_slots(store)[-2]
restart(c, "ingest0")
chain.grow(2)
c.stop("ingest0"), c.stop("query0")
lose(store, slot)
receipt = "/rootline/" + receipts(store)[-1]
before = call(store, "GET", receipt)[1]

clashes = threading.Semaphore(0 if CONTROL else 2)
clash = s3_error(409, "ConditionalRequestConflict", "try again")
is_refused = lambda method, path: is_folder_slot_write(method, path) and clashes.acquire(blocking=False)
code, said = recover(Proxy(store, lambda method, path, _: clash if is_refused(method, path) else None).url)
is_left = call(store, "GET", receipt)[1] == before
print(f"recover: {code} {said}\nthe receipt is still there: {is_left}")

c.start("ingest0"), c.start("query0")
later, totals = Chain(ingest, "t"), []
for _ in range(4):
    later.grow()
    restart(c, "query0")
    totals.append(counted(query, "t"))
print("counts after further appends:", totals, "; verify:", *c.verify("t"))
verdict(code == 0 and is_left, "recover exits with 0 and reports a move that the store has refused")

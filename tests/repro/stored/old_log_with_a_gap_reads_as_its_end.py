"""A quiet log loses one slot that two follow, over a week after its ingest node has ended. The gap reads as the log's end, with no error.

Promise R13 ("a hole in a log gives `corrupt`, never a shorter log"), R2, B1. docs/internals/promises.md admits this under "What is not promised".
The week is modelled: a proxy before the store lists the ended nodes' witnesses with dates of 8 days ago.

Cause: store/witness.rs, delete_ended, deletes the ended node's witness. Witness::honours then refuses its vouchers as if the store had gone back,
so lsm/holes.rs takes its slots for strays.

Expected: all six nodes, or an error.
--control lets no week pass, which gives `corrupt`."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
c.stop("compact0")  # so that the slots are still the only copy
must(ingest, "PUT", "/v1/trees/t?partitions=1")
a = stream(ingest, "t")
for n in range(6):
    append(ingest, "t", [node(a + n, a + n - 1 if n else None, ("log", "step"))])
    time.sleep(0.5)
c.stop("ingest0"), c.stop("query0")
lose(store, stored_slots(store)[-3])
old = objects(store, "witnesses/")
then = time.strftime(
    "%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(time.time() - 8 * 86400 * ("--control" not in sys.argv))
)


def answer(method, path, _):
    if "list-type" in path and "witnesses" in path:
        age = lambda entry: (
            re.sub("(?<=<LastModified>)[^<]*", then, entry[0]) if entry[1] in old else entry[0]
        )
        return 200, re.sub(
            "<Key>(.*?)</Key>.*?</Contents>", age, call(store, method, path)[1].decode(), flags=re.S
        ).encode()


query = Node("query", "s3://rootline", Proxy(store, answer).url).url
time.sleep(2)

status, body, _ = call(query, "GET", "/v1/trees/t/counts")
total = json.loads(body).get("total")
print(
    f"{len(objects(store, 'witnesses/'))} witnesses; counts: {status} {body[:130]}; verify exits {c.verify('t')[0]}"
)
verdict(total not in (None, 6), f"counts give {total} of 6 acknowledged nodes with no error")

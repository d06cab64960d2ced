"""A rare kind with large, compressible events: after a merge, counts of that kind give a final 500 `corrupt`, and `verify` calls
the tree damaged.

Promise: B8 (compaction changes no answer), L2 (a damaged excerpt costs time, never the answer), X1.
Cause: `format/excerpt.rs::rare_kinds` lets an excerpt take a sixteenth of its file's uncompressed bytes, with no upper bound, and
`Excerpt::encode` packs it as one zstd frame. `base/wire.rs::decompress` refuses frames over 512 MiB. The checksum is good, so
`query/across/scan.rs::hits_of_excerpts` reports the file as damaged and does not fall back to the blocks.
Right: the same counts before and after the merge. With --control the rare kind has under 512 MiB.
"""

from rig_arrow import *

DUMPS = 12 if "--control" in sys.argv else 17  # in each of 8 rounds, of 4 MiB each
ZEROS = bytes(4 << 20)
c = Cluster(*SMALL, *INSTANT)
url, query = c.url("ingest0"), c.url("query0")
must(url, "PUT", "/v1/trees/t?partitions=1")
at = stream(url, "t")


def send(kind, bodies):
    """One root for each body."""
    global at
    sink, plain = (
        pa.BufferOutputStream(),
        pa.ipc.open_stream(batch(at, [NONE] * len(bodies), kind, bodies)).read_all(),
    )
    with pa.ipc.new_stream(sink, plain.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
        writer.write_table(plain)
    must(url, "POST", "/v1/trees/t/nodes", sink.getvalue().to_pybytes(), {"Content-Type": ARROW})
    at += len(bodies)


partition = lambda: must(query, "GET", "/v1/trees/t/status")["partitions"][0]
count = lambda: call(query, "GET", "/v1/trees/t/counts?kinds=core", timeout=130)[:2]
for _ in range(8):
    for _ in range(DUMPS):
        send("core", [ZEROS])
        send("snapshot", [ZEROS] * 9), send("snapshot", [ZEROS] * 8)
        send("log", [os.urandom(100) if n == 0 else b"step" for n in range(200)])
    wait_for(lambda: partition()["log_slots"] == 0, 30)
print("with all appended:", count()[0], flush=True)
for _ in range(12):  # small appends, until the runs are merged
    runs = partition()["runs"]
    send("log", [b"step"])
    wait_for(lambda: partition()["log_slots"] == 0, 30)
    if wait_for(lambda: partition()["runs"] <= runs, 20 if runs >= 7 else 0):
        break
print("verify:", c.verify("t"))
for verb, store in ("backup", "s3://rootline"), ("restore", "s3://rootline/new"):
    restored = run(
        verb, "t", "--store", store, "--endpoint", c.url("store0"), "--backups", "s3://rootline/safe"
    )
    print(verb + ":", restored)
status, answer = count()
print("counts:", status, answer[:250])
verdict(
    status != 200 or json.loads(answer)["total"] != 8 * DUMPS or restored[0] != 0,
    f"after a merge, counts give {status} and a restore exits with {restored[0]}, on a tree that nothing has damaged",
)

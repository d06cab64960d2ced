"""M1, M3: appends count "by the larger of their sent and decoded size", but dictionary-encoded bodies are let in as small.

A writer's events repeat one 16 KB text, and it sends `body` dictionary-encoded, as docs/reference/api.md allows (a pandas
category, a DuckDB ENUM). A batch with 3,000 such events is under 0.1 MB as sent and 49 MB decoded: within every limit,
and smaller than the pool of appends. Eight at once take an ingest node to twice its --memory.

With --many, 64 writers send 3,600 nodes each and retry as they are told. Now the small charges of those that wait to be
decoded fill the pool, so nearly each batch is decoded and then refused: all cores are busy, and hardly any is saved
(M4, "the node keeps working"; M7).

Cause: protocol/src/arrow/sizes.rs, `decoded_size`, counts at most 255 bytes (a kind) for each use of a dictionary, and
views once. server/src/admission/bodies.rs, `receive_and_decode`, so decodes as many at once as there are cores, and
charges the true size only afterwards.

Expected: at most a quarter over --memory, and all are saved. --control sends the same nodes as plain ZSTD buffers.
"""

import random

from rig_arrow import *

is_control, are_many = "--control" in sys.argv, "--many" in sys.argv
MEMORY, BODY, SECONDS = 256, b"assertion failed at step 17\n" * 585, 60
WRITERS, NODES, EVENTS = (64, 3600, 3600) if are_many else (8, 1, 3000)
c = Cluster(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
bodies = pa.DictionaryArray.from_arrays(np.zeros(EVENTS, np.int32), [BODY])
events = pa.StructArray.from_arrays(
    [pa.repeat("log", EVENTS), bodies.dictionary_decode() if is_control else bodies], ["kind", "body"]
)


def encode(first):
    table = pa.table(
        {
            "id": ids(first, NODES).view(np.uint64),
            "parent": pa.nulls(NODES),
            "events": pa.ListArray.from_arrays(
                np.arange(0, EVENTS + 1, EVENTS // NODES, dtype=np.int32), events
            ),
        }
    )
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(
        sink, table.schema, options=pa.ipc.IpcWriteOptions(compression="zstd" if is_control else None)
    ) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def save(body):
    while time.time() < began + SECONDS:
        status, data, _ = call(url, "POST", "/v1/trees/t/nodes", body, {"Content-Type": ARROW})
        if status == 200:
            return True
        time.sleep(json.loads(data)["error"]["retry_after_ms"] / 1000 * random.uniform(1, 1.5))
    return False


batches, began = [encode(stream(url, "t")) for _ in range(WRITERS)], time.time()
saved, peak = sum(ThreadPoolExecutor(WRITERS).map(save, batches)), c.mib("ingest0")
said = (
    f"{saved} of {WRITERS} appends of {len(batches[0]) >> 10} KiB were saved in {time.time() - began:.0f} s and {cpu(c, 'ingest0'):.0f} s of CPU; "
    f"the ingest node took {peak} MiB of --memory {MEMORY}MiB"
)
print(said)
verdict(peak > 1.25 * MEMORY or saved < WRITERS, said)

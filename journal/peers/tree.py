"""The peers' generated tree: loading it into Rootline, and checking answers against its digests."""

import json
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from cluster import call

ARROW = "application/vnd.apache.arrow.stream"
NAME = "peers"
TREE = f"/v1/trees/{NAME}"
# The generator numbers its kinds; 0 stands for "no event" in its digests.
KINDS = pa.array(["", "fault", "log", "coverage"])
BATCH_NODES = 65_536
BATCHES_IN_FLIGHT = 8


class Tree:
    def __init__(self, data: Path) -> None:
        self.nodes = pa.ipc.open_file(str(data / "nodes.arrow")).read_all().combine_chunks()
        self.events = pa.ipc.open_file(str(data / "events.arrow")).read_all().combine_chunks()
        self.truth = json.loads((data / "truth.json").read_text())
        self.leaves: list[int] = self.truth["leaves"]
        self.first_id = 0

    def other_leaves(self) -> list[int]:
        """As many nodes as there are timed leaves, from the same depths, but none of those."""
        depth = self.nodes["depth"].to_numpy()
        deep = np.setdiff1d(np.flatnonzero(depth > 0.98 * depth.max()), self.leaves)
        return [int(node) for node in np.random.default_rng(4).choice(deep, len(self.leaves), replace=False)]

    def load(self, address: str) -> float:
        """Appends the nodes in id order through one stream, and returns the seconds that took."""
        call(address, "PUT", TREE)
        self.first_id = int(call(address, "POST", f"{TREE}/streams")["first_id"])
        rows = self.rows()

        def append(start: int) -> None:
            sink = pa.BufferOutputStream()
            with pa.ipc.new_stream(sink, rows.schema) as writer:
                writer.write_table(rows.slice(start, BATCH_NODES))
            call(address, "POST", f"{TREE}/nodes", sink.getvalue().to_pybytes(), ARROW)

        began = time.perf_counter()
        with ThreadPoolExecutor(BATCHES_IN_FLIGHT) as pool:
            list(pool.map(append, range(0, len(rows), BATCH_NODES)))
        return time.perf_counter() - began

    def rows(self) -> pa.Table:
        first_id = np.uint64(self.first_id)
        parent = self.nodes["parent"].to_numpy()
        counts = np.bincount(self.events["node"].to_numpy(), minlength=len(parent))
        events = pa.StructArray.from_arrays(
            [
                KINDS.take(self.events["kind"].chunk(0)),
                pa.nulls(len(self.events), pa.int64()),
                self.events["payload"].chunk(0).cast(pa.binary()),
            ],
            names=["kind", "time", "body"],
        )
        offsets = pa.array(np.concatenate([[0], np.cumsum(counts)]), pa.int32())
        return pa.table(
            {
                "id": np.arange(len(parent), dtype=np.uint64) + first_id,
                "parent": pa.array(parent.astype(np.uint64) + first_id, mask=parent < 0),
                "events": pa.ListArray.from_arrays(offsets, events),
            }
        )

    def is_right(self, path: pa.Table, kinds: str, leaf: int) -> bool:
        """Compares with the digest of one row for each event, and one for each node without any."""
        lists: Any = path["events"].combine_chunks()
        events = lists.flatten()
        counts = pc.list_value_length(lists).to_numpy()
        repeats = np.maximum(counts, 1)
        has_event = np.repeat(counts > 0, repeats)

        bodies = events.field("body")
        kind, lengths = np.zeros(len(has_event), np.int64), np.zeros(len(has_event), np.int64)
        kind[has_event] = pc.index_in(events.field("kind"), KINDS).to_numpy()
        lengths[has_event] = pc.binary_length(bodies).to_numpy()
        joined: Any = pc.binary_join(pa.ListArray.from_arrays([0, len(bodies)], bodies), b"")
        ids = (path["id"].to_numpy() - np.uint64(self.first_id)).astype(np.int64)
        depths = path["depth"].to_numpy().astype(np.int64)

        offsets = np.concatenate([[0], np.cumsum(lengths)])
        crc = 0
        values: Any
        for values in (
            offsets,
            joined[0].as_buffer(),
            np.repeat(ids, repeats),
            np.repeat(depths, repeats),
            kind,
        ):
            crc = zlib.crc32(memoryview(values), crc)
        return bool([len(has_event), crc] == self.truth[kinds][self.leaves.index(leaf)])

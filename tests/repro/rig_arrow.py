"""Additions to rig.py: fast Arrow appends, and what a question costs. Needs numpy and pyarrow."""

import numpy as np
import pyarrow as pa
from rig import *

NONE = -1  # a root's parent


def batch(first, parents, kinds=None, bodies=None):
    """Nodes first, first + 1, ... with one event each. `kinds` and `bodies` are lists, or one value for all."""
    n, parents = len(parents), np.asarray(parents, dtype=np.int64)
    many = lambda v, t: (
        pa.repeat(pa.scalar(v, t), n)
        if isinstance(v, (str, bytes))
        else v
        if isinstance(v, pa.Array)
        else pa.array(v, t)
    )
    events = pa.StructArray.from_arrays(
        [
            many(kinds or "log", pa.utf8()) if not isinstance(kinds, pa.Array) else kinds,
            many(b"step" if bodies is None else bodies, pa.binary()),
        ],
        ["kind", "body"],
    )
    table = pa.table(
        {
            "id": np.arange(n, dtype=np.uint64) + np.uint64(first),
            "parent": pa.array(parents.view(np.uint64), mask=parents == NONE),
            "events": pa.ListArray.from_arrays(np.arange(n + 1, dtype=np.int32), events),
        }
    )
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def ids(first, n):
    """Ids as the signed numbers that `batch` takes for parents."""
    return (np.arange(n, dtype=np.uint64) + np.uint64(first)).view(np.int64)


def signed(id):
    return NONE if id is None else id - (1 << 64) * (id >= 1 << 63)


def put(url, tree, first, parents, kinds=None, bodies=None, step=50_000):
    cut = lambda v, a: v if v is None or isinstance(v, (str, bytes)) else v[a : a + step]
    for a in range(0, len(parents), step):
        must(
            url,
            "POST",
            f"/v1/trees/{tree}/nodes",
            batch(first + a, parents[a : a + step], cut(kinds, a), cut(bodies, a)),
            {"Content-Type": ARROW},
        )


def chain(url, tree, n, parent=None, kinds=None, bodies=None, step=50_000):
    """A new stream with one path of n nodes. Returns its first id."""
    first = stream(url, tree)
    parents = ids(first - 1, n)
    parents[0] = signed(parent)
    put(url, tree, first, parents, kinds, bodies, step)
    return first


def settle(url, tree, seconds=90):
    end = time.time() + seconds
    while time.time() < end:
        d = must(url, "GET", f"/v1/trees/{tree}")
        if (
            not d["merge_lag_s"]
            and not d["pack_lag_s"]
            and not any(l["builders"] for l in must(url, "GET", f"/v1/trees/{tree}/status")["levels"])
        ):
            return True
        time.sleep(1)
    return False


def ask(c, name, path, body=None, timeout=150, headers=None, keep=True, quiet=False):
    """One question, with what it cost the node."""
    cost = lambda: (
        time.time(),
        cpu(c, name),
        metric(c, name, "rootline_store_reads_total"),
        metric(c, name, "rootline_store_read_bytes_total"),
    )
    before = cost()
    status, data, _h = call(c.url(name), "POST" if body else "GET", path, body, headers, timeout, keep)
    took, used, reads, size = (b - a for a, b in zip(before, cost()))
    if not quiet:
        shown = (
            f"{data} B" if isinstance(data, int) else f"{len(data)} B {data[: 130 if status == 200 else 260]}"
        )
        print(
            f"{path[10:][:110]}: {status} {took:.1f} s, cpu {used:.1f} s, {reads:.0f} reads, {size / 1e6:.0f} MB, peak {c.mib(name)} MiB; {shown}",
            flush=True,
        )
    return status, data, took, used, reads

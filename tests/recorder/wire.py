"""HTTP calls, the record's files, and one form for nodes, whichever format they travel in."""

import base64
import hashlib
import http.client
import json
import os
import pickle
import threading
import time
import urllib.parse

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

now = time.monotonic  # one clock for all processes
ARROW, COMPACT, JSON = (
    "application/vnd.apache.arrow.stream",
    "application/vnd.rootline.compact-path",
    "application/json",
)
U, NO_TIME = np.uint64, -(2**62)

# Kinds, bodies and keys come from fixed lists, and the record holds their positions. Anything else reads as -2.
KINDS = ["log", "cov", "fault", "crash", "pass", "relay", "blob", "rare"]
LOG, COV, FAULT, CRASH, PASS, RELAY, BLOB, RARE = range(8)
_random = np.random.default_rng(0)
BODIES = [
    f"{a} {b} {n}".encode()
    for a in ("disk", "net", "clock", "ünï")
    for b in ("slow", "lost", "ok")
    for n in range(5)
]
BODIES += [b"", b"\xff\x00disk\xfe", b'a,"b"\nnet', b"=1+1"]
SMALL = len(BODIES)
BODIES += [_random.bytes(4096) for _ in range(512)]
KEYS = [f"k{n}" for n in range(30000)]
_lists = {"kind": pa.array(KINDS), "body": pa.array(BODIES, pa.binary()), "key": pa.array(KEYS)}
_codes = {name: {value: at for at, value in enumerate(values.to_pylist())} for name, values in _lists.items()}


class Record:
    """Each process appends entries to a file of its own."""

    def __init__(self, folder):
        self.folder, self.pid = folder, None

    def open(self):
        self.pid, self.lock, self.file = (
            os.getpid(),
            threading.Lock(),
            open(f"{self.folder}/{os.getpid()}.rec", "ab"),
        )

    def add(self, what, **fields):
        data = pickle.dumps({"what": what, **fields})
        with self.lock:
            self.file.write(data)
            self.file.flush()

    def read(self):
        for name in sorted(n for n in os.listdir(self.folder) if n.endswith(".rec")):
            with open(f"{self.folder}/{name}", "rb") as file:
                while file.peek(1):
                    yield pickle.load(file)


class Failed(Exception):
    """A call without a 200. Status 0 is a broken transfer."""

    def __init__(self, status, code, retryable, message="", error=None):
        super().__init__(f"{status} {code} {message}")
        self.status, self.code, self.retryable, self.error = status, code, retryable, error


def call(record, url, method, path, params=None, body=None, headers=None, timeout=20, keep=True):
    """One recorded request, never retried. Returns the body and the headers."""
    route = method + " " + "/".join(p for p in path.split("/")[4:] if not p.isdigit())
    if params:
        path += "?" + urllib.parse.urlencode(
            {k: ",".join(map(str, v)) if isinstance(v, list) else v for k, v in params.items()}
        )
    connection, t0 = http.client.HTTPConnection(url[7:], timeout=timeout), now()
    sent = answered = None
    try:
        connection.request(
            method, path, json.dumps(body).encode() if isinstance(body, dict) else body, headers or {}
        )
        sent = now()
        reply = connection.getresponse()
        answered, status = now(), reply.status
        data = (
            reply.read() if keep or status != 200 else sum(map(len, iter(lambda: reply.read(1 << 20), b"")))
        )
    except (OSError, http.client.HTTPException) as error:
        status, data = 0, repr(error)
    finally:
        connection.close()
    error = json.loads(data)["error"] if status not in (0, 200) else None
    if status and not (
        reply.headers["Rootline-Request-Id"]
        and (method != "GET" or reply.headers["Cache-Control"] == "no-store")
    ):
        record.add(
            "claim", promise="H6", holds=False, text=f"{method} {path}: {status} {dict(reply.headers)}"
        )
    record.add(
        "call",
        route=route,
        url=url,
        status=status,
        t0=t0,
        t1=now(),
        wait=answered and answered - sent,
        error=error or (data if not status else None),
        retry_after=error and reply.headers["Retry-After"],
        path=path if status != 200 else None,
    )
    if status != 200:
        raise (
            Failed(status, error["code"], error["retryable"], error["message"], error)
            if error
            else Failed(0, "broken", True, data)
        )
    return data, reply.headers


def retry(attempt, patience=150):
    end = now() + patience
    while True:
        try:
            return attempt()
        except Failed as failure:
            if not failure.retryable or now() > end:
                raise
            time.sleep(0.1)


def mix(x):
    x = np.asarray(x).astype(U)
    x = (x ^ (x >> U(30))) * U(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> U(27))) * U(0x94D049BB133111EB)
    return x ^ (x >> U(31))


def row_hashes(id, depth, parent, key, count, kind, time, body):
    """64 bits for each node, from all that a reply says of it. `count` is its number of events; no parent is 0."""
    ends = np.cumsum(count, dtype=np.int64)
    place = np.arange(len(kind)) - np.repeat(ends - count, count)
    events = mix(
        mix(mix(kind.astype(np.int64) + 9 + 64 * body.astype(np.int64)) + time.astype(U)) + place.astype(U)
    )
    sums = np.concatenate([np.zeros(1, U), np.cumsum(events, dtype=U)])
    node = mix(mix(mix(id) + depth.astype(U)) + parent.astype(U)) + (key.astype(np.int64) + 5).astype(U)
    return mix(mix(node) + sums[ends] - sums[ends - count])


def digest(hashes):
    return hashlib.blake2b(np.ascontiguousarray(hashes).tobytes(), digest_size=12).hexdigest()


def to_arrow(nodes):
    take = lambda name: _lists[name].take(pa.array(nodes[name], mask=nodes[name] < 0))
    events = pa.StructArray.from_arrays(
        [take("kind"), pa.array(nodes["time"], mask=nodes["time"] == NO_TIME), take("body")],
        ["kind", "time", "body"],
    )
    offsets = np.concatenate([[0], np.cumsum(nodes["count"])]).astype(np.int32)
    table = pa.table(
        {
            "id": nodes["id"],
            "parent": pa.array(nodes["parent"], mask=nodes["parent"] == 0),
            "key": take("key"),
            "events": pa.ListArray.from_arrays(offsets, events),
        }
    )
    return stream_of(table)


def to_json(nodes):
    events = iter(zip(*(nodes[name].tolist() for name in ("kind", "time", "body"))))
    event = lambda kind, time, body: {
        "kind": KINDS[kind],
        "time": None if time == NO_TIME else time,
        "body_base64": base64.b64encode(BODIES[body]).decode(),
    }
    return {
        "nodes": [
            {
                "id": str(id),
                "parent": str(parent) if parent else None,
                "key": KEYS[key] if key >= 0 else None,
                "events": [event(*next(events)) for _ in range(count)],
            }
            for id, parent, key, count in zip(
                *(nodes[name].tolist() for name in ("id", "parent", "key", "count"))
            )
        ]
    }


def joined(parts):
    return {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}


def sliced(nodes, start, end):
    first, last = (int(nodes["count"][:at].sum(dtype=np.int64)) for at in (start, end))
    return {
        name: (column[first:last] if name in ("kind", "time", "body") else column[start:end]).copy()
        for name, column in nodes.items()
    }


def stream_of(table):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def _code(name, column):
    column = column.cast(_lists[name].type)
    return np.where(
        pc.is_null(column).to_numpy(), -1, pc.index_in(column, _lists[name]).fill_null(-2).to_numpy()
    )


def _payload(table):
    events = pc.list_flatten(table["events"])
    return {
        "key": _code("key", table["key"]),
        "count": pc.list_value_length(table["events"]).to_numpy().astype(np.int64),
        "kind": _code("kind", pc.struct_field(events, "kind")),
        "body": _code("body", pc.struct_field(events, "body")),
        "time": pc.struct_field(events, "time").fill_null(NO_TIME).to_numpy(),
    }


def from_table(table):
    if not len(table):
        return from_json([])
    parent = (
        table["parent"].fill_null(0).to_numpy() if "parent" in table.column_names else np.zeros(len(table), U)
    )
    return dict(id=table["id"].to_numpy(), depth=table["depth"].to_numpy(), parent=parent, **_payload(table))


def from_compact(data):
    """Written from api.md, not from the clients."""
    table = pa.ipc.open_stream(data).read_all()
    if not len(table):
        return from_json([])
    ids, depths = [], []
    for batch in table.to_batches():
        gap, jump, n = (batch[name].to_numpy().astype(np.int64) for name in ("gap", "jump", "nodes"))
        within = np.arange(n.sum()) - np.repeat(np.cumsum(n) - n, n)
        depths.append(np.repeat(np.cumsum(gap + n) - n, n) + within)
        ids.append((np.repeat(np.cumsum(jump + n) - n, n) + within).astype(U))
    id, nodes, last = (
        np.concatenate(ids),
        _payload(table),
        np.cumsum(table["nodes"].to_numpy().astype(np.int64)) - 1,
    )
    key, count = np.full(len(id), -1), np.zeros(len(id), np.int64)
    key[last], count[last] = nodes["key"], nodes["count"]
    return {
        **nodes,
        "id": id,
        "depth": np.concatenate(depths),
        "parent": np.zeros(len(id), U),
        "key": key,
        "count": count,
    }


def body_code(event):
    body = event["body"].encode() if event.get("body") is not None else base64.b64decode(event["body_base64"])
    return _codes["body"].get(body, -2)


def from_json(nodes):
    events, ints = [e for n in nodes for e in n["events"]], lambda values: np.array(values, np.int64)
    return {
        "id": np.array([int(n["id"]) for n in nodes], U),
        "depth": ints([n["depth"] for n in nodes]),
        "parent": np.array([int(n.get("parent") or 0) for n in nodes], U),
        "count": ints([len(n["events"]) for n in nodes]),
        "key": ints([_codes["key"].get(n["key"], -2) if "key" in n else -1 for n in nodes]),
        "kind": ints([_codes["kind"].get(e["kind"], -2) for e in events]),
        "body": ints([body_code(e) for e in events]),
        "time": ints([NO_TIME if e["time"] is None else e["time"] for e in events]),
    }


def decode(data, headers):
    type = headers["Content-Type"]
    if type.startswith(JSON):
        return from_json(json.loads(data)["nodes"])
    return from_compact(data) if type.startswith(COMPACT) else from_table(pa.ipc.open_stream(data).read_all())


def rows(parts):
    """What the record keeps of rows whose set depends on the snapshot."""
    parts = [(nodes["id"], row_hashes(**nodes)) for nodes in parts] or [(np.zeros(0, U),) * 2]
    return {"ids": np.concatenate([p[0] for p in parts]), "hashes": np.concatenate([p[1] for p in parts])}

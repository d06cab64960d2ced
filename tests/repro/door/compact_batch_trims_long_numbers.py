"""A compact batch has an event whose time is 2^63 + 2^62, and a node whose parent is 2^64 + a saved id. Both get 200. The event is
saved with the time 2^62, and the node below the saved id.

Promises: W14 (input past a limit is refused, and never trimmed) and B4 (an unknown parent is refused).
Cause: crates/protocol/src/varint.rs, `take_bytewise`, shifts a tenth byte by 63, which drops all but its lowest bit.
Expected: both batches are refused. --control sends the time 2^63 - 1 and the saved id, which must come back as they are.
"""

# Open: compact batch trims long numbers

import struct

from rig_door import *


def number(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + number(value >> 7)


def compact_batch(id, parent, at):
    payload = b"\0\3log" + number(2 * len("step") + 1) + number(2 * at) + b"step"
    plain = payload + number(len(payload)) + struct.pack("<I", len(payload))
    frame = b"\x28\xb5\x2f\xfd\x20" + bytes([len(plain)]) + (8 * len(plain) + 1).to_bytes(3, "little") + plain
    section = number(1) + number(len(frame)) + frame + b"\2" + number(parent) + b"\0"
    return b"RLB1" + number(id) + number(1) + number(len(payload)) + section


c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, compact = c.url("ingest0"), {"Content-Type": "application/vnd.rootline.compact-batch"}
must(url, "PUT", "/v1/trees/t")
root, altered = stream(url, "t"), []
append(url, "t", [node(root, None)])
for parent, at in [(root, 2**63 - 1)] if CONTROL else [(root, 2**63 + 2**62), (2**64 + root, 7)]:
    id = stream(url, "t")
    status, body, _ = final(url, "POST", "/v1/trees/t/nodes", compact_batch(id, parent, at), compact)
    assert status == 200 or (status in (400, 413, 422) and not CONTROL), body
    if status == 200:
        above, saved = must(url, "GET", f"/v1/trees/t/nodes/{id}/path")["nodes"]
        pairs = [("parent", parent, int(above["id"])), ("time", at, saved["events"][0]["time"])]
        altered += [f"the {name} {sent} was saved as {kept}" for name, sent, kept in pairs if sent != kept]
verdict(altered, ", and ".join(altered))

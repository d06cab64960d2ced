"""`cat part-* | rootline import t -` works for CSV and JSON Lines. With Parquet parts of the same layout it saves only the first, and exits with 0.

Promise (cli.md): the whole file is checked before anything is sent.
Cause: the last part's footer is read, and its offsets count from the start of the first part. Nothing checks that its row groups and indexes
reach to the footer. Parts of different sizes are refused as damaged.
Expected: 100 nodes, or a refusal.
"""

from rig_import import *


def part(*workers):
    keys = [f"w{worker}-{step:02}" for worker in workers for step in range(50)]
    parents = [None if key.endswith("00") else key[:-2] + "00" for key in keys]
    return parquet(
        {"key": keys, "parent_key": parents, "kind": ["log"] * len(keys), "body": ["step"] * len(keys)}
    )


assert len(imported("one-file", part(1, 2))) == 100
saved = imported("joined", part(1) + part(2))
verdict(saved and len(saved) != 100, "of two joined Parquet files only the first is imported, without a word")

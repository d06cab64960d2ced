"""A Parquet page whose checksum shows that it is damaged is imported with its wrong value. Java's writer, and so Spark, adds checksums by default.

Promise (cli.md): the whole file is checked before anything is sent. Nodes cannot be taken back.
Cause: crates/cli/Cargo.toml builds the `parquet` crate without its `crc` feature.
Expected: "it is damaged or cut short", as for a gzip file with a wrong checksum.
"""

from rig_import import *

sound = parquet(
    {
        "key": ["a", "b"],
        "parent_key": [None, "a"],
        "kind": ["log", "log"],
        "body": ["balance 1000", "balance 2000"],
    },
    write_page_checksum=True,
    write_statistics=False,
    compression="none",
)
damaged = sound.replace(b"balance 2000", b"balance 3000")  # One bit.
assert imported("sound", sound)["b"]["events"][0]["body"] == "balance 2000"
try:
    pq.read_table(io.BytesIO(damaged), page_checksum_verification=True)
except OSError as error:
    print("pyarrow:", error)
verdict(imported("damaged", damaged), "a page that fails its own checksum is imported")

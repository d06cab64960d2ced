"""An edge list has only the columns `key` and `parent_key`, with numbers as keys. Its import keeps far more in `TMPDIR` than three times the
file, so it fails on a disk that was sized by the manual.

Promise: I10 (cli.md: "`TMPDIR`, which needs about three times the uncompressed file").
Cause: crates/cli/src/import/spill.rs, `Spool::push`, gives each record 8 bytes of lengths, and forest.rs, `numbered`, adds 10 to each key. The
rows, the nodes and the children are on disk at the same time. Short rows are mostly such overhead.
Expected: at most four times the file.
--control: each row also has an event of 100 bytes.
"""

# Open: edge list takes far more scratch space

import random

from rig_clients import *

c, url = small_cluster()
scratch, rng = f"{c.dir}/scratch", random.Random(1)
os.mkdir(scratch)
with open(f"{c.dir}/edges.csv", "w") as file:
    file.write("key,parent_key" + ",kind,body" * CONTROL + "\n")
    file.writelines(
        f"{row},{rng.randrange(row) if row else ''}" + f",log,{'x' * 100}" * CONTROL + "\n"
        for row in range(1_000_000)
    )


def room(pid):
    """Its temporary files have no names."""
    files = {}
    for descriptor in glob.glob(f"/proc/{pid}/fd/*"):
        with suppress(OSError):
            if os.readlink(descriptor).startswith(scratch):
                stat = os.stat(descriptor)
                files[stat.st_ino] = stat.st_blocks * 512
    return sum(files.values())


words = [BIN, "import", "t", file.name, "--url", url]
importer, peak = subprocess.Popen(words, env=KEYS | {"TMPDIR": scratch}), 0
while importer.poll() is None:
    peak = max(peak, room(importer.pid))
    time.sleep(0.002)
assert importer.returncode == 0
size = os.path.getsize(file.name)
print(f"{peak:,} bytes for a file of {size:,}")
verdict(peak > 4 * size, f"TMPDIR held {peak / size:.1f} times the file")

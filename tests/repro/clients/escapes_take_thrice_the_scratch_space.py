r"""PostgreSQL's `COPY` writes logs whose bodies have line ends. With `--quoting postgres`, `import` keeps far more in `TMPDIR` than three times the file.

Promise: I16 (cli.md: "`TMPDIR`, which needs about three times the uncompressed file").
Cause: crates/cli/src/import/source/rows.rs keeps each changed body twice, for `Reading::Unadvised`. plan.rs then sorts and gathers a copy of
those rows for each earlier reading, beside the present one's.
Expected: at most four times the file.
--control: no body has an escape.
"""

import contextlib
import random

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
scratch, line_end, text = f"{c.dir}/scratch", "  " if "--control" in sys.argv else r"\n", random.Random(1)
os.mkdir(scratch)
with open(f"{c.dir}/copy.tsv", "w") as file:
    file.write("key\tparent_key\tkind\tbody\n")
    for row in range(100_000):
        body = line_end.join(text.randbytes(250).hex() for _ in range(2))
        file.write(f"n{row}\t{f'n{row - 1}' if row else ''}\tlog\t{body}\n")


def room(pid):
    """Its temporary files have no names."""
    total = 0
    for descriptor in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(OSError):
            if os.readlink(descriptor).startswith(scratch):
                total += os.stat(descriptor).st_blocks * 512
    return total


words = [BIN, "import", "t", file.name, "--quoting", "postgres", "--url", c.url("query0")]
importer, peak = subprocess.Popen(words, env=KEYS | {"TMPDIR": scratch}), 0
while importer.poll() is None:
    peak = max(peak, room(importer.pid))
    time.sleep(0.01)
assert importer.returncode == 0
times = peak / os.path.getsize(file.name)
print(f"{times:.1f} times the file")
verdict(times > 4, f"TMPDIR held {times:.1f} times the file")

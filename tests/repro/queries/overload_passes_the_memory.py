"""M1: under `rootline chaos --overload`, query nodes have up to 305 MiB resident with `--memory 256MiB`.

Expected: all above the budget is the program's file, which nodes share and the kernel can drop.
"""

# By hand: it overloads the machine

import contextlib
import tempfile
from pathlib import Path

from rig import *

options = "--seed 511 --overload --overlap 0 --memory 256MiB --ingest 2 --seconds 60"
with tempfile.TemporaryDirectory() as folder:
    chaos, peaks = subprocess.Popen([os.path.abspath(BIN), "chaos", *options.split()], cwd=folder), {}
    while chaos.poll() is None:
        with contextlib.suppress(OSError, KeyError):  # A process has ended.
            tasks = Path(f"/proc/{chaos.pid}/task").glob("*/children")
            for child in [Path("/proc", pid) for task in tasks for pid in task.read_text().split()]:
                if "--role" in (child / "cmdline").read_text():
                    kib = dict(re.findall(r"(\w+):\s+(\d+) kB", (child / "status").read_text()))
                    own = int(kib["VmHWM"]) - int(kib["RssFile"]) >> 10
                    peaks[child] = max(own, peaks.get(child, 0))
        time.sleep(0.25)
assert len(peaks) == 6, peaks
print(said := f"without the program's file, the nodes' peaks are {sorted(peaks.values())} MiB of 256")
verdict(max(peaks.values()) > 256, said)

"""A campaign's 7,000 runs each begin with the same step, followed by a seed of their own. 0.8.0 imports its export, the runs go on, and the new
release imports the grown export. It is refused, since "neither side has all that lies below the other's". That is false, and the advice, to
import a whole export, is what has just failed. 0.8.0 takes the same file, and gets the shape right.

Promise: I12 (cli.md: "a nightly job may import a file that has grown"; siblings are told apart "if one side has all that lies below the other's").
Cause: crates/cli/src/import/target/fitting.rs, `take_room`. It compares twins each with each, though a child that each side has once tells them
apart, and gives up at `MOST_PAIRS`. Only the journal names that limit.
Expected: the copy has the source's shape.
--control: 700 runs.
"""

# Needs: RELEASE_0_8_0

import rootline
from rig_clients import *

c, url = small_cluster()
file = f"{c.dir}/export.parquet"
with rootline.Client(url).create_tree("source").writer() as w:
    root, seeds = w.append(None, key="start"), range(700 if CONTROL else 7000)
    tips = [w.append(w.append(root, [("log", "booted")]), [("seed", str(seed))]) for seed in seeds]
    w.wait_durable()
    assert run("export", "source", "-o", file, "--url", url)[0] == 0
    subprocess.check_call([os.environ["RELEASE_0_8_0"], "import", "copy", file, "--url", url], env=KEYS)
    for seed in seeds:
        for _ in range(1 + seed % 9):
            tips[seed] = w.append(tips[seed], [("log", "step")])

assert run("export", "source", "-o", file, "--url", url)[0] == 0
status, said = run("import", "copy", file, "--url", url)
print(said)
verdict(status or shape(url, "source") != shape(url, "copy"), f"the grown export's import ends with {status}")

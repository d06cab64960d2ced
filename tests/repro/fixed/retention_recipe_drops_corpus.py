"""The recipe under "Retention" in docs/operating.md, run by `bash -euo pipefail` on a tree with 1,000,050 corpus nodes.

Expected: the whole corpus is carried over, or the recipe stops before its `drop`. Reads the recipe under REPO or the working
folder. Needs jq.
"""

# Needs: jq

import re

from rig_arrow import *

text = open(os.environ.get("REPO", ".") + "/docs/operating.md").read().split("## Retention")[1]
recipe, N = re.search(r"(?m)(^    .*\n)+", text)[0], 1_000_050
c = Cluster(*SMALL, *INSTANT)
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/monday")
root = chain(url, "monday", 2, kinds=["log", "crash"])
put(url, "monday", stream(url, "monday"), np.full(N, signed(root)), "corpus", b"")
os.mkdir(c.dir + "/bin")
os.symlink(os.path.abspath(BIN), c.dir + "/bin/rootline")
done = subprocess.run(
    ["bash", "-euo", "pipefail", "-c", recipe],
    cwd=c.dir,
    env={"PATH": f"{c.dir}/bin:{os.environ['PATH']}", "ROOTLINE_URL": url},
    capture_output=True,
    text=True,
    timeout=400,
)
print(f"exit {done.returncode}:", (done.stdout + done.stderr).strip()[-500:])
kept = json.loads(call(url, "GET", "/v1/trees/tuesday")[1]).get("events_by_kind", {}).get("corpus", 0)
verdict(
    kept < N and "monday" not in must(url, "GET", "/v1/trees")["trees"],
    f"the tree was dropped with {N - kept} corpus nodes not carried over",
)

"""Cold paths in the scaled tree, with their reads by sort: ROOTLINE=PROGRAM cold.py FOLDER"""

import collections
import random
import statistics
from pathlib import Path

from rig import *

os.environ |= {"SCALED": "1", "TRACED": "1"}
shutil.rmtree = lambda *_, **__: None
folder, TREE = sys.argv[1], "/v1/trees/bench-search"
if os.path.exists(folder + "/cluster.json"):
    os.remove(folder + "/cluster.json")
c = Cluster(*SMALL, *INSTANT, "--memory", "3GiB", folder=folder)
c.stop("compact0")
query, log = c.url("query0"), Path(folder, "logs/query-0.log").open()  # noqa: SIM115
crashes = must(query, "GET", TREE + "/events?kinds=crash&limit=1000")["nodes"]
random.seed(1)
deep = sorted(int(hit["id"]) for hit in crashes if hit["depth"] > 40_000)
leaves = [crash - random.randrange(60, 360) for crash in random.sample(deep, 51)]


def restart():
    c.stop("query0")
    c.start("query0")
    log.read()


def ask(leaf):
    status, _, headers = call(
        query, "GET", f"{TREE}/nodes/{leaf}/path?kinds=crash,fault", None, {"Accept": ARROW}
    )
    assert status == 200, status
    lines, sorts, counts = [line for line in log if line[0] == "@"], {}, collections.Counter()
    for words in map(str.split, lines):
        if words[0] == "@sort":
            sorts[words[1], words[2]] = words[3]
    of_runs = {path for path, _ in sorts}
    for words in {tuple(line.split()) for line in lines if line.startswith("@read")}:
        path = words[1]
        if "/runs/data" in path and int(path[-5:], 16) & 0x80000:
            sort = "trunks"
        elif path in of_runs:
            sort = sorts.get((path, words[2]), "frames")
        else:
            sort = "spine" if "/runs/data" in path else "blocks" if "/data/" in path else "other"
        counts[sort] += 1
        counts["reads"] += 1
        counts["kB"] += int(words[3]) / 1000
    counts["rounds"] = int(headers["rootline-store-rounds"])
    if os.environ.get("SHOW"):
        print(leaf, dict(counts), "\n", *[line for line in lines if line.startswith(("@ask", "@row"))])
    return counts


def show(name, all):
    spread = lambda key: sorted(one[key] for one in all)
    mean = {
        key: round(statistics.mean(spread(key)), 1) for key in sorted({key for one in all for key in one})
    }
    print(name, mean, {key: (statistics.median(spread(key)), spread(key)[-1]) for key in ("reads", "rounds")})


alone, later = [], []
for leaf in leaves[:17]:
    restart()
    alone.append(ask(leaf))
show("alone", alone)
show("one after another", [ask(leaf) for leaf in leaves[17:]])

"""A subtree is exported with `--under` and imported into a tree of its own. That tree is saved in a file without births, and dropped.
The file is imported into the archive, which has the whole campaign. The import exits with 0, and the archive has the subtree twice.

Promise, docs/reference/cli.md#files-without-births: if either node came as the top of a subtree, any parent counts.

Cause: the top has the depth 0 in the file, and only the dropped tree's records said that it had a parent.

Right: nothing is added, or the file is refused. With --control the file without births is the subtree of the campaign itself.
"""

# Open: A subtree is imported twice if its file has no births and comes from a tree of its own that is gone.

from rig_recovery import *

c = small_cluster()
url, file = c.url("query0"), c.dir + "/nodes.jsonl"
must(url, "PUT", "/v1/trees/campaign?partitions=1")
first = stream(url, "campaign")
append(
    url, "campaign", [node(first + n, first + n - 1 if n else None, ("log", f"step {n}")) for n in range(6)]
)
do("copy-paths", "campaign", "archive", first + 5, "--url", url)
do("export", "campaign", "--under", first + 2, "-o", file, "--url", url)
if not IS_CONTROL:
    do("import", "part", file, "--url", url)
    do("export", "part", "-o", file, "--url", url)
    do("drop", "part", "--yes", "--url", url)
with open(file) as lines:
    rows = [{name: value for name, value in json.loads(line).items() if name != "birth"} for line in lines]
with open(file, "w") as out:
    out.writelines(json.dumps(row) + "\n" for row in rows)
show("import", "archive", file, "--url", url)
nodes = must(url, "GET", "/v1/trees/archive")["nodes"]
verdict(nodes != 6, f"the archive has {nodes} nodes of a campaign of 6")

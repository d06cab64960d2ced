"""Two runs look alike. One is copied, a tree is backed up, dropped and restored, and then the other run is copied.

It is taken for the first, so the target has one crash for two.

Promise: I17 (cli.md: "Each node of the source has one node in the target, however many others look like it").
Cause: the records of copies were filed under both trees' incarnations, which a restore changes, and were in no backup of the target.
Expected: each run has its own nodes and keeps its id, whichever tree was restored. A new tree of the source's name is another source.
--control: no tree is dropped.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
stores = ("--store", "s3://rootline", "--endpoint", c.url("store0"), "--backups", "s3://backups")


def ok(*words):
    code, said = run(*words)
    assert not code, said
    return said


def two_runs(tree):
    must(url, "PUT", f"/v1/trees/{tree}")
    f = stream(url, tree)
    runs = [(node(at, None, ("log", "boot")), node(at + 1, at, ("crash", "x"))) for at in (f, f + 2)]
    append(url, tree, [*runs[0], *runs[1]])
    return f + 1, f + 3


for restored in ("from", "to"):
    source, target = f"from-{restored}", f"to-{restored}"
    copy = lambda leaf: ok("copy-paths", source, target, "--ids", leaf, "--url", url).split()[0]
    first, second = two_runs(source)
    copied, tree = copy(first), f"{restored}-{restored}"
    if "--control" not in sys.argv:
        ok("backup", tree, *stores)
        must(url, "DELETE", f"/v1/trees/{tree}")
        ok("restore", tree, *stores)
        assert wait_for(lambda: call(url, "GET", f"/v1/trees/{tree}")[0] == 200, 30)
    if copy(second) == copied or copy(first) != copied:
        bad.append(f"after a restore of {tree}, one run is taken for the other")

    must(url, "DELETE", f"/v1/trees/{source}")
    copy(two_runs(source)[0])
    if (nodes := must(url, "GET", f"/v1/trees/{target}")["nodes"]) != 6:
        bad.append(f"{target} has {nodes} nodes for 6")
verdict(bad, "; ".join(bad))

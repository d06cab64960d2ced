"""0.5.0 imports a file whose parents are lists, with `--roots unlisted --first-parent`. It cuts a root's key at a space. The same command is run again with this release.

Promise: importing a file again adds nothing.
Expected: the file is refused, or nothing is added.
--control: the body is 1, and not NaN.
"""

# By hand: it needs a build of 0.5.0 (8ae0a61) in ROOTLINE_0_5_0.

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, body = c.url("query0"), 1 if "--control" in sys.argv else float("nan")
with open(f"{c.dir}/events.jsonl", "w") as file:
    print(json.dumps({"key": "a", "parent_key": ["seed 1"], "kind": "score", "body": body}), file=file)
words = ["import", "t", file.name, "--roots", "unlisted", "--first-parent", "--url", url]
subprocess.run([os.environ["ROOTLINE_0_5_0"], *words], env=KEYS, check=True)
print(*run(*words))
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 2, f"the file has 2 nodes, and the tree {nodes}")

"""0.5.0 imports a file whose parents are lists, with `--roots unlisted --first-parent`. A root's key has a space, and a body is NaN.

After an upgrade the same command saves every node a second time, with exit code 0.

Promise: I15 (cli.md: the same file is saved once, or refused where it was misread).
Cause: crates/cli/src/import/plan.rs looks for the present reading and for 0.4.0's. 0.5.0's is a third: it cut the root's key, as
0.4.0 did (forest.rs, `link`), but kept the NaN.
Expected: the file is refused, or nothing is added.
--control: the body is 1.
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

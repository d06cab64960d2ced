"""A file has the columns `_time` and `time`, and is imported with `--columns skip=_time,time=time`, as cli.md advises.

0.4.0 and 0.5.0 took that command, and left out both columns. After an upgrade the same command saves every node a second time,
with exit code 0, and each key then names two nodes. So it is with `skip=time,time=_time`, or `skip=Body,body=body`, and in JSON Lines.

Promise: I15 (cli.md: the same file is saved once; a tree that has it as 0.4.0 misread it refuses it).
Cause: crates/cli/src/import/source/header.rs, `naming_of`, now prefers the exact name, and the former reading uses the present header.
Expected: the file is refused, or nothing is added.
--control: the further column is called `seen`.
"""

# Needs: PREVIOUS_ROOTLINE

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, further = c.url("query0"), "seen" if "--control" in sys.argv else "_time"
with open(f"{c.dir}/events.csv", "w") as file:
    file.write(f"key,parent_key,kind,{further},time,body\na,,log,1,2,boot\nb,a,log,3,4,step\n")
words = ["import", "t", file.name, "--columns", f"skip={further},time=time", "--url", url]
subprocess.run([os.environ["PREVIOUS_ROOTLINE"], *words], env=KEYS, check=True)
print(*run(*words))
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 2, f"the file has 2 nodes, and the tree {nodes}")

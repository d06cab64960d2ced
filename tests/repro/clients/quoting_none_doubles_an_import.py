"""A program that never quotes has logged `"ready"` between bars. An earlier release took the quotes off. After an upgrade the same command is
refused, and names `--quoting none`. With it `import` exits with 0 and saves every node again, so each key names two nodes.

Promise: I15 (cli.md: an import "that lacks a file's `--null` or `--quoting`" misreads it, and "a tree that has such a reading refuses that file").
Cause: crates/cli/src/import/source/csv/quoting.rs, `with_escapes`, gives no other reading for `Quoting::None`.
Expected: the file is refused, or nothing is added.
--control: the earlier release is given the option too.
"""

# Needs: LAST_ROOTLINE

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, cure = c.url("query0"), ["--quoting", "none"]
with open(f"{c.dir}/log", "w") as file:
    file.write('key|parent_key|kind|body\na||log|"ready"\nb|a|pass|\n')
words = ["import", "t", file.name, "--url", url]
subprocess.run([os.environ["LAST_ROOTLINE"], *words, *cure * ("--control" in sys.argv)], env=KEYS, check=True)
print(*run(*words))
print(*run(*words, *cure))
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 2, f"the file has 2 nodes, and the tree {nodes}")

r"""MySQL's `INTO OUTFILE` and Redshift's `UNLOAD` put a backslash before a line end inside quotes. Up to 0.6.0 `import` saved that backslash. It now
refuses the file and names `--quoting spark`, which reads it rightly. With that option it exits with 0, and a tree that has the file gets every node again.

Promise: I15 (cli.md: a tree that has the reading of "an import that lacks a file's `--null` or `--quoting`" refuses that file).
Cause: crates/cli/src/import/source/csv/quoting.rs, `read_with`, doubles the backslashes that the parser has kept. The one before a line end is gone by then.
Expected: the file is refused, or nothing is added.
--control: the escape is a doubled backslash.
"""

# Needs: LAST_ROOTLINE

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, file = c.url("query0"), f"{c.dir}/runs.csv"
escape = "\\\\" if "--control" in sys.argv else "\\\n"
with open(file, "w") as out:
    out.write(f'key,parent_key,kind,body\n"a",,"log","started"\n"b","a","crash","panic{escape}at main"\n')
words = ["import", "t", file, "--url", url]
subprocess.run([os.environ["LAST_ROOTLINE"], *words], env=KEYS, check=True)
print(*run(*words))
print(*run(*words, "--quoting", "spark"))
nodes = must(url, "GET", "/v1/trees/t")["nodes"]
verdict(nodes != 2, f"the file has 2 nodes, and the tree {nodes}")

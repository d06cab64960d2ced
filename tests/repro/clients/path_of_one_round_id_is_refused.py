"""`rootline path -f csv` saves the path of a root that has two events, and whose id happens to end in zeros. `import` refuses that file as it
was written, and blames a spreadsheet. 0.5.1 imports it.

Promise: cli.md ("what `export`, `paths` and `path` write, in any format but text ... imports to the same keys, parents and events").
Cause: crates/cli/src/import/source/csv/ids.rs believes a single round id only under a quoted header. Only `export` quotes its header.
Expected: the node is imported.
--control: the root with the id before it.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
first = next(id for id in iter(lambda: stream(url, "t"), None) if id > 10**15)
append(url, "t", [node(first + n, None, ("log", "boot"), ("crash", "at once")) for n in range(10_002)])
root = (first // 10_000 + 1) * 10_000 - ("--control" in sys.argv)
with open(f"{c.dir}/path.csv", "w") as file:
    subprocess.run(
        [BIN, "path", "t", str(root), "-f", "csv", "--url", url], env=KEYS, stdout=file, check=True
    )
code, said = run("import", "copy", file.name, "--url", url)
print(open(file.name).read(), said)
verdict(code, "the command's own file is refused")

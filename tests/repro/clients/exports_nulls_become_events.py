r"""An export is filtered in R or PostgreSQL, and imported. Both write a word for each empty cell: a bare `NA` among quoted text, or `\N`.
`import` exits with 0, gives each node without events an event of that kind, and saves the word for each missing key and body. It does take
the same word for a missing parent and time. As an edge list, each of these files is refused.
The column `body_base64` is left out here; with it, the two words are refused only because they are not base64.

Promise: I11 and I14 (cli.md refuses "a word such as `NULL` both for a missing value and as a kind or a body", and makes no exception for exports).
Cause: crates/cli/src/import/source/csv/mod.rs, `emit`, calls `null_words.note` and `escapes.note` only for `Links::Keys`.
Expected: each file is refused, or saved as it was exported.
--control: `--null` or `--quoting` is given.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, names = c.url("query0"), ["id", "parent", "depth", "key", "kind", "time", "body"]
RIGHT = [("a", []), (None, [("log", rb"C:\src, 7")])]
files = {
    "r": (
        [
            ",".join(f'"{name}"' for name in names),
            '"1",NA,0,"a",NA,NA,NA',
            r'"2","1",1,NA,"log",1,"C:\src, 7"',
        ],
        ["--null", "NA"],
    ),
    "postgres": (
        ["\t".join(names), "1\t\\N\t0\ta\t\\N\t\\N\t\\N", "2\t1\t1\t\\N\tlog\t1\tx"],
        ["--quoting", "postgres"],
    ),
}
wrong = {}
for name, (lines, cure) in files.items():
    with open(f"{c.dir}/{name}", "w") as file:
        print(*lines, sep="\n", file=file)
    code, said = run("import", name, file.name, *cure * ("--control" in sys.argv), "--url", url)
    print(code, said)
    if not code:
        tree = rootline.Client(url).tree(name)
        nodes = tree.path(tree.search("log")["id"][0].as_py()).to_pylist()
        saved = [(node["key"], [(e["kind"], e["body"]) for e in node["events"]]) for node in nodes]
        if saved != ([("a", []), (None, [("log", b"x")])] if name == "postgres" else RIGHT):
            wrong[name] = saved
verdict(wrong, f"the exports were saved as {wrong}")

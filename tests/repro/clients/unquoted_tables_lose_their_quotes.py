"""A table is saved by a program that never quotes, as `sqlite3 -header` does by default with `|`, and with `-tabs`.

`import` exits with 0. With `|`, a body that is in quotes loses them. If one body begins with a quote and a later one ends with
one, the rows between become a part of the first body, and their nodes are not saved. With tabs, a body in quotes loses them
if it has a comma.

Promise: I12 and I14 (cli.md: "bodies are stored byte for byte"; "tabs, and quotes or backslashes that may be text" are refused).
Cause: crates/cli/src/import/source/csv/quoting.rs, `may_lack_quoting`, doubts only tabs, and `check_quotes` takes a comma for
proof that the quotes are a spreadsheet's.
Expected: the rows as they are, or the file is refused.
--control: `--quoting none` is given.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
options = ["--quoting", "none"] if "--control" in sys.argv else []
cases = {
    "pipe": ("|", ['"disk full"']),
    "rows": ("|", ['"GET /a/long/path/that/was/cut', "lost 3136 writes", 'of a long reply"']),
    "tabs": ("\t", ['"disk full, giving up"']),
}
for tree, (between, bodies) in cases.items():
    rows = [("key", "parent_key", "kind", "body"), ("root", "", "", "")]
    rows += [(f"run-{index}", "root", "log", body) for index, body in enumerate(bodies)]
    with open(f"{c.dir}/{tree}.txt", "w") as file:
        file.writelines(between.join(row) + "\n" for row in rows)
    code, said = run("import", tree, file.name, *options, "--url", url)
    print(tree, code, said)
    if not code:
        children = rootline.Client(url).tree(tree).children("root").sort_by("key")
        saved = rootline.events(children, text=True)["body"].to_pylist()
        if saved != bodies:
            bad.append(f"{bodies} were saved as {saved}")
verdict(bad, "; ".join(bad))

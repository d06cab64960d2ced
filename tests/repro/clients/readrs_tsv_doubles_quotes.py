"""R's `readr::write_tsv` doubles each quote and puts none around the cell: its defaults are `quote = "none"` and `escape = "double"`.
`import` exits with 0 and saves `{""term"":3}` for `{"term":3}`, so no JSON body parses and `--contains '"term":3'` finds nothing.
No `--quoting` reads the file rightly. The rows below are as readr 2 writes them.

Promise: I12 and I14 (a file that could mean two things is refused; cli.md lists "tabs or `|`, and quotes that may be text").
Cause: crates/cli/src/import/source/csv/quoting.rs, `check_quotes`, looks only at cells that begin with a quote.
Expected: the bodies are saved as they were, or a file between tabs in which every quote of a bare cell is doubled is refused.
--control: the file is as `write_tsv(escape = "none")` writes it.
"""

import rootline
from rig import *

BODIES = ['{"term":3}', 'cannot open "wal"']
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
cells = BODIES if "--control" in sys.argv else [body.replace('"', '""') for body in BODIES]
with open(f"{c.dir}/events.tsv", "w") as file:
    file.write("key\tparent_key\tkind\tbody\na\tNA\tstate\t{}\nb\ta\tcrash\t{}\n".format(*cells))
code, said = run("import", "t", file.name, "--url", url)
path = None if code else rootline.Client(url).tree("t").path("b")
saved = None if code else rootline.events(path, text=True)["body"].to_pylist()
print(code, said, saved)
verdict(not code and saved != BODIES, f"the bodies were saved as {saved}")

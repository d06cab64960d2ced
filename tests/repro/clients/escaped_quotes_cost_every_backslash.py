r"""A CSV file writes a quote as `\"` and leaves other backslashes alone, as R's `write.table` does by default.

`import` refuses it and advises `--quoting spark`. With that it exits with 0, and every other backslash in a quoted cell is gone:
`C:\temp\new.txt` is saved as `C:tempnew.txt`. A file with C's escapes fares alike, and its `\n` becomes `n`.

Promise: I12 (cli.md: "Keys, kinds and bodies are stored byte for byte"; for "`\"` inside quotes", `--quoting spark`).
Cause: crates/cli/src/import/source/csv/quoting.rs, `quoted_length`, takes a backslash for an escape before any byte, and not
only before a quote or a backslash. `unescape` refuses such a backslash for `--quoting postgres`.
Expected: the backslashes are kept, or the file is refused.
--control: the file doubles them.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, body = c.url("query0"), r'cannot open "C:\temp\new.txt" twice'
cell = (body.replace("\\", "\\\\") if "--control" in sys.argv else body).replace('"', '\\"')
with open(f"{c.dir}/runs.csv", "w") as file:
    file.write(f'"key","parent_key","kind","body"\n"a",NA,"crash","{cell}"\n')
print(*run("import", "t", file.name, "--url", url))
code, said = run("import", "t", file.name, "--quoting", "spark", "--url", url)
saved = None if code else rootline.Client(url).tree("t").counts("crash", group_by="body").groups[0].text
print(code, said, saved)
verdict(not code and saved != body, f"{body} was saved as {saved}")

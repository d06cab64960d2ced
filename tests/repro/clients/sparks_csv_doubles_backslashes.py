r"""Spark's `write.csv(header=True)` doubles each backslash of a cell that it quotes, such as a stack trace with a Windows path. If no cell
has a quote, `import` exits with 0 and saves `C:\\src\\a.c` for `C:\src\a.c`. The rows below are as Spark 4 writes them.

The same `\\` between tabs is refused as ambiguous, and `--quoting spark` reads this file rightly. Here the file even shows its dialect:
its backslashes are single outside quotes, and all doubled inside.

Promise: I12 and I14 (a file that could mean two things is refused, and the message names the option that settles it).
Cause: crates/cli/src/import/source/csv/quoting.rs, `unquote`, suspects escapes only between tabs, or where `\"` breaks the quoting.
Expected: the bodies are saved as they were, or the file is refused.
--control: `--quoting spark` is given.
"""

import rootline
from rig import *

BODIES = [r"open C:\src\a.c", r"panic in C:\src\a.c, line 7"]
WRITTEN = r"""key,parent_key,kind,time,body
a,,log,1,open C:\src\a.c
b,a,crash,2,"panic in C:\\src\\a.c, line 7"
"""
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
with open(f"{c.dir}/part-00000.csv", "w") as file:
    file.write(WRITTEN)
code, said = run("import", "t", file.name, "--url", url, *["--quoting", "spark"] * ("--control" in sys.argv))
path = None if code else rootline.Client(url).tree("t").path("b")
saved = None if code else rootline.events(path, text=True)["body"].to_pylist()
print(code, said, saved)
verdict(not code and saved != BODIES, f"the bodies were saved as {saved}")

"""PostgreSQL writes a `real` with eight digits, so the time 1772360123 is `1.7723601e+09`. `import` exits with 0 and saves 1772360100.
It refuses the same number with six or seven digits, and the same column in Parquet. `1.7724e+09` and `1.77236000012346E15` pass too.

Promise: I13 (cli.md: a number "that may have lost digits is refused").
Cause: crates/cli/src/import/spelling.rs, `is_shortened`, takes a small `e` for shortened only with five or six places, or from 1e15 on.
Expected: the file is refused.
--control: the time has all its digits.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, written = c.url("query0"), "1.772360123e+09" if "--control" in sys.argv else "1.7723601e+09"
with open(f"{c.dir}/events.csv", "w") as file:
    file.write(f"key,parent_key,kind,time\na,,crash,{written}\n")
code, said = run("import", "t", file.name, "--url", url)
path = None if code else rootline.Client(url).tree("t").path("a")
saved = None if code else rootline.events(path)["time"].to_pylist()
print(code, said, saved)
verdict(not code and saved != [1772360123], f"1772360123 was saved as {saved}")

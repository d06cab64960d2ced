"""`%.5g`, as in `1.7724e+09`, leaves digits out. `import` exits with 0 and saves a rounded time. Two siblings whose keys were rounded so
become one node. The same numbers with 6 to 8 digits, or with a capital `E`, are refused.

Promise: I13 (cli.md: a number "that may have lost digits is refused"; CHANGELOG.md: "floats that leave digits out").
Cause: crates/cli/src/import/spelling.rs, `is_shortened`, takes a small `e` below 1e15 for shortened only with five to seven places.
Expected: each file is refused.
--control: the numbers have all their digits.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, wrong = c.url("query0"), {}
files = {
    "seconds": (5, {7: 1772360123}),
    "keys": (5, {123456: 1, 123457: 2}),
}
for name, (digits, times) in files.items():
    form = "d" if "--control" in sys.argv else f".{digits}g"
    with open(f"{c.dir}/{name}", "w") as file:
        file.write("key,parent_key,kind,time\n")
        file.writelines(f"{key:{form}},,crash,{time:{form}}\n" for key, time in times.items())
    code, said = run("import", name, file.name, "--url", url)
    print(code, said)
    if not code:
        events = rootline.events(rootline.Client(url).tree(name).search()).to_pylist()
        saved = sorted((event["key"], event["time"]) for event in events)
        if saved != [(str(key), time) for key, time in times.items()]:
            wrong[name] = saved
verdict(wrong, f"rounded numbers were saved: {wrong}")

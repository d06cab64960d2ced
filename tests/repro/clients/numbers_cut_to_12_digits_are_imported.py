"""`%.12g`, as in `1.77236000012e+12`, leaves digits out. `import` exits with 0 and saves a rounded time.

Promise: I13 (cli.md: a number "that may have lost digits is refused").
Cause: crates/cli/src/import/spelling.rs, `is_shortened`, lets it pass, since pyarrow writes the exact 1772360000120 with the same bytes.
Expected: the file is refused.
--control: the number has all its digits.
"""

# Open: `import` takes a rounded number that is written as pyarrow or R writes an exact one

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, wrong = c.url("query0"), {}
files = {"millis": (12, {7: 1772360000123})}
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

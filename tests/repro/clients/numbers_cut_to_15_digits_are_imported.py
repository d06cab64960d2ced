"""`sqlite3 -csv` and R's `jsonlite::write_json(digits = NA)` write a float with 15 digits, as in `1.77236000012346e+15`. Microseconds since
1970 have 16. `import` exits with 0 and saves a rounded time. Two such keys in JSON become one node with both runs' events. C's `%e`, as in
`1.772361e+09`, passes too, though `1.77236e+09` and `1.772361E+09` are refused.

Promise: I13 (cli.md: a number "that may have lost digits is refused: from 2^53 on, or shortened").
Cause: crates/cli/src/import/spelling.rs, `is_shortened`, takes a small `e` for shortened only with five places. With 14 it is below 2^53
for all numbers up to 9e15.
Expected: each file is refused.
--control: the numbers have all their digits.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, A, B = c.url("query0"), 1772360000123456, 1772360000123457
a, b = (str(n) if "--control" in sys.argv else f"{n:.15g}" for n in (A, B))
files = {
    "times": (f"key,parent_key,kind,time\nr,,crash,{a}\n", [("r", [A])]),
    "keys": (
        f'[{{"key":{a},"kind":"crash","time":1}},{{"key":{b},"kind":"pass","time":2}}]',
        [(str(A), [1]), (str(B), [2])],
    ),
}
wrong = {}
for name, (text, right) in files.items():
    with open(f"{c.dir}/{name}", "w") as file:
        file.write(text)
    code, said = run("import", name, file.name, "--url", url)
    print(code, said)
    if not code:
        nodes = rootline.Client(url).tree(name).search().to_pylist()
        saved = sorted((node["key"], [event["time"] for event in node["events"]]) for node in nodes)
        if saved != right:
            wrong[name] = saved
verdict(wrong, f"{A} and {B} were saved as {wrong}")

r"""pandas writes a table between tabs, and quotes the cells that hold JSON. One body has `C:\build`. Up to 0.6.0 the file was read rightly, and
now its `\b` is refused. The changelog says to add `--quoting none` "to read it as before". Then `import` exits with 0, and saves each JSON body
with its quotes doubled. A tree that has the file gets every node again. `--quoting double` is what reads it as before.

Promise: I12 and I15, under the steps of an upgrade.
Cause: CHANGELOG.md, 0.7.0, the row for "a file between tabs". That option is right only for a file without quoted cells.
Expected: the option that the changelog names adds nothing.
--control: `--quoting double` is given.
"""

# Needs: LAST_ROOTLINE

import re
from pathlib import Path

import pandas
import rootline
from rig import *

BODIES = ['{"term": 3}', r"open C:\build"]
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, file = c.url("query0"), f"{c.dir}/runs.tsv"
rows = {"key": ["a", "b"], "parent_key": [None, "a"], "kind": "log", "body": BODIES}
pandas.DataFrame(rows).to_csv(file, sep="\t", index=False)
words = ["import", "t", file, "--url", url]
subprocess.run([os.environ["LAST_ROOTLINE"], *words], env=KEYS, check=True)
print(*run(*words))
changelog = (Path(__file__).parents[3] / "CHANGELOG.md").read_text()
advised = re.search(r"^\|.*`\\b`.*?\| .*?--quoting (\w+)", changelog, re.MULTILINE)[1]
print(*run(*words, "--quoting", "double" if "--control" in sys.argv else advised))
saved = rootline.events(rootline.Client(url).tree("t").search(), text=True)["body"].to_pylist()
verdict(sorted(saved) != sorted(BODIES), f"the file has {BODIES}, and the tree {saved}")

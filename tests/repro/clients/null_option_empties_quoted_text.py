r"""R's `write.csv` writes a missing value as a bare `NA`, and the text NA in quotes. A file with both is refused, and each of the two options
that the message names alters it: `--null NA` empties the quoted text too, and `--null ''` makes events of the missing kinds.

Promise: I12 and I14 (the message names the option that settles it).
Cause: crates/cli/src/import/source/csv/mod.rs, `emit`, applies `--null` to quoted cells too, though `may_mean_null` knows that those are text.
Expected: with `--null NA` the quoted body is saved, or the file is refused.
--control: the body is "EU".
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, body = c.url("query0"), "EU" if "--control" in sys.argv else "NA"
with open(f"{c.dir}/events.csv", "w") as file:
    file.write(f'"key","parent_key","kind","body"\n"a",NA,NA,NA\n"b","a","region","{body}"\n')
code, said = run("import", "t", file.name, "--null", "NA", "--url", url)
path = None if code else rootline.Client(url).tree("t").path("b")
saved = None if code else rootline.events(path, text=True)["body"].to_pylist()
print(code, said, saved)
verdict(not code and saved != [body], f"the body {body} was saved as {saved}")

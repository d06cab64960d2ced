"""A CSV file is cut inside the last cell of its last row. `import` saves the cut body, with a warning and exit code 0.

Promise: cli.md (a malformed row is named, and nothing is imported).
Cause: it has the same bytes as a whole file without a last line end, which RFC 4180 allows.
Expected: the file is refused.
--control: the cell is in quotes.
"""

# Limit: `import` cannot see that a CSV file is cut inside the last cell of a row, unless that cell is in quotes or Rootline wrote the file.

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, is_control = c.url("query0"), "--control" in sys.argv
with open(f"{c.dir}/events.csv", "w") as file:
    file.write("key,parent_key,kind,body\na,,log," + '"' * is_control + "disk is fu")
code, said = run("import", "t", file.name, "--url", url)
print(code, said)
verdict(code == 0, "the cut body is saved")

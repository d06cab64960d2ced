"""A data frame's unnamed index holds small whole times, such as ticks. `import` leaves it out, with exit code 0.

Promise: cli.md (nothing is left out unasked, except for a data frame's row numbers).
Cause: crates/cli/src/import/source/header.rs, `check_row_number`, cannot tell them from the row numbers of a filtered frame.
Expected: the file is refused.
--control: the time has a fraction.
"""

# Open: `import` takes an unnamed index of whole times below a billion for row numbers and leaves it out, unless given `--columns time=`.

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, is_control = c.url("query0"), "--control" in sys.argv
with open(f"{c.dir}/events.csv", "w") as file:
    file.write(f",key,parent_key,kind\n20{'.5' * is_control},a,,log\n")
code, said = run("import", "t", file.name, "--url", url)
print(code, said)
verdict(code == 0, "the times are left out")

r"""Two edge lists share a trunk, which had logged one more event when the second was written. They are joined, each with its header.
`import` exits with 0 and saves the shared events twice, with the same times. Without the further event the file is refused, and so is such a
partial repeat in exports or under `--first-parent`.

Promise: I14 (a file that could mean two things is refused).
Cause: crates/cli/src/import/gathered.rs, `check_parts_differ`, refuses only parts that are equal as whole lists.
Expected: the file is refused, or each event is saved once.
--control: both lists have the same events for the trunk.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, trunk = c.url("query0"), "key,parent_key,kind,time,body\na,,log,1,boot\na,,log,2,ready\n"
more = "" if "--control" in sys.argv else "a,,log,3,idle\n"
with open(f"{c.dir}/events.csv", "w") as file:
    file.write(f"{trunk}b,a,pass,4,\n{trunk}{more}z,a,crash,5,\n")
code, said = run("import", "t", file.name, "--url", url)
nodes = [] if code else rootline.Client(url).tree("t").path("z").to_pylist()
times = [event["time"] for node in nodes for event in node["events"]]
print(code, said, times)
verdict(len(set(times)) < len(times), f"the path has events at the times {times}")

"""An engineer has `alias rootline='rootline --url PRODUCTION'`, and runs `rootline drop scratch --url STAGING`.

The later `--url` is ignored without a word. The tree is dropped in production, and staging keeps its own. So too `import`,
every question and `--token`. Given twice after the command, the same option is refused as bad usage.

Promise: I1 (bad usage exits with 2), B1 (acknowledged nodes are gone from a cluster that the command did not mean).
Cause: crates/cli/src/connection.rs, `Connected::run`: `leading.url.unwrap_or(url)` cannot tell a `--url` after the command from
the default or the variable, so the hidden one before the command always wins.
Expected: the command is refused, or the later option holds.
--control: production is named by ROOTLINE_URL instead.
"""

from rig import *

production, staging = (Cluster(*SMALL, *INSTANT, "--memory", "1GiB").url("query0") for _ in range(2))
for url in (production, staging):
    must(url, "PUT", "/v1/trees/scratch")
    append(url, "scratch", [node(stream(url, "scratch"), None, ("log", "kept"))])
alias = [] if "--control" in sys.argv else ["--url", production]
done = subprocess.run(
    [BIN, *alias, "drop", "scratch", "--yes", "--url", staging], env={"ROOTLINE_URL": production}
)
left = [must(url, "GET", "/v1/trees")["trees"] for url in (production, staging)]
print("exit", done.returncode, "production has", left[0], "staging has", left[1])
verdict(not left[0], "the tree was dropped in the cluster of the first --url")

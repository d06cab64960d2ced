"""A request that arrives late undoes a newer mark, so a bug that has returned is hidden and passes the CI gate.

Promises F1, T3 and T7: late requests never cost a right answer, and a fixed bug that has returned is never hidden.
A gateway delays the first request of `mark --status known`, and answers 504. The command repeats it and succeeds.
Then the bug is marked as fixed, with another link. Then the first request reaches the node.

Cause: `Triage::mark` in crates/engine/src/triage/bugs.rs stamps a mark when it arrives, and
`ProjectRecord::add_mark` in crates/engine/src/format/project.rs puts it last. The request does not say which mark it
is to replace, and a repeat cannot be told from a new one.

Right result: the bug stays fixed, and `bugs --fail-on new` fails for a later campaign that has it.
With --control the request arrives before the second mark.
"""

# Open: late request undoes a newer mark

from rig_retention import *

c = small_cluster()
url = c.url("query0")
campaign(url, "raft-monday")
signature = must(url, "GET", "/v1/trees/raft-monday/bugs")["bugs"][0]["signature"]
gateway = Delay(url)
gateway.delay_first("PUT", "/mark")
mark = ("mark", "raft-monday", signature, "--url", gateway.url)
do(*mark, "--status", "known", "--link", "https://tickets.example/old")
if CONTROL:
    gateway.deliver()
do(*mark, "--status", "fixed", "--link", "https://tickets.example/fix")
if not CONTROL:
    print("the node answers the late request with", gateway.deliver())
time.sleep(0.5)
campaign(url, "raft-tuesday")
bug = must(url, "GET", "/v1/trees/raft-tuesday/bugs")["bugs"][0]
code, _ = run("bugs", "raft-tuesday", "--fail-on", "new", "--url", url)
verdict(
    (bug["status"], bug["link"], bug["returned"]) != ("fixed", "https://tickets.example/fix", True)
    or not code,
    f"a bug that was last marked as fixed is {bug['status']}, with the link {bug['link']};"
    f" it has come back, and `--fail-on new` exits with {code}",
)

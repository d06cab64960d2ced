"""`search --follow | head -n 1` with no further match; and SIGTERM to a follower whose reader is not reading.

Expected (cli.md): the first ends since "the reader of the output went away", as GNU tail does. The second ends at the signal.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT)
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t?partitions=1")
f = stream(url, "t")
append(
    url,
    "t",
    [node(f, None, ("crash", "lost write"))] + [node(f + i, f, ("log", "x" * 200)) for i in range(1, 5000)],
)
follow = lambda kind: subprocess.Popen(
    [BIN, "search", "t", "--kinds", kind, "--follow", "--url", url], stdout=subprocess.PIPE
)
left, stuck = follow("crash"), follow("log")
left.stdout.readline(), left.stdout.close()
time.sleep(2)
for _ in range(2):
    stuck.terminate()
    time.sleep(4)
running = {"reader gone": left.poll() is None, "two SIGTERMs with a full pipe": stuck.poll() is None}
left.kill(), stuck.kill()
print("still running:", running)
verdict(
    any(running.values()),
    "a follower still runs after: " + "; ".join(what for what in running if running[what]),
)

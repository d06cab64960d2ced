"""`retain --all --resume | head` exits with 0 when its reader has left, and must then have resumed the policies."""

from rig_retention import *

c = small_cluster()
url, nodes = c.url("query0"), ("ingest0", "query0", "compact0")
campaign(url)
do("retain", "t", "--after", "1d", "--drop", "--url", url)
for act in c.stop, c.start:
    for name in nodes:
        act(name)
assert wait_for(lambda: described(url)["policy_held"], 60)
reader, writer = os.pipe()
os.close(reader)
code = subprocess.call([BIN, "retain", "--all", "--resume", "--yes", "--url", url], stdout=writer)
verdict(not code and described(url)["policy_held"], "the command exits with 0, and the policy is still held")

"""A node starts while the store's gateway answers its first requests with 200 and a page of HTML. The stored markers are sound.

The node exits with 1, and tells its operator to delete all markers. 0.5.1 waited, and served once the gateway was back.

Promise F9: a gateway's outage gives retryable errors.
Cause: three equal replies that are no marker count as damage (server/src/store/marker.rs, `read`), even if they look nothing like one, and both keys give the same.

Expected: the node serves once the gateway is back. --control answers with 503 instead.
"""

from rig_store import *

PAGE, BAD_REPLIES = b"<html>Down for maintenance</html>", 8
HEADERS = {"Content-Length": str(len(PAGE)), "ETag": '"a"', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
replies = iter([(503 if "--control" in sys.argv else 200, PAGE, HEADERS)] * BAD_REPLIES)
started = Node(
    "query", "s3://rootline", Proxy(c.url("store0"), lambda *_: next(replies, None)).url, wait=False
)
assert wait_for(
    lambda: started.process.poll() is not None or call(started.url, "GET", "/healthz")[0] == 200, 45
)
verdict(started.process.poll() is not None, f"the node has exited: {started.said().strip().splitlines()[-1]}")

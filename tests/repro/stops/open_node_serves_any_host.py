"""`rootline up` has no token, and relies on listening only on loopback. A web page whose own name has been pointed at 127.0.0.1 is
of the same origin as the node, so the user's browser lets it read and drop trees. Its requests differ only in `Host` and `Origin`.

Promise: S1 (a node without a token serves only this machine's user).
Cause: the guard for open nodes looks only at `Sec-Fetch-Site: cross-site`.
Expected: a node without tokens refuses a `Host` that is not a loopback address, `localhost` or one that its operator gave it.
--control sends the node's own address as `Host`, which must be served. No browser is run: these are the headers that one sends.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
root = stream(url, "t")
append(url, "t", [node(root, None, ("log", "private"))])

control = "--control" in sys.argv
host = url[7:] if control else "page.example:" + url.rsplit(":", 1)[1]
headers = {"Host": host, "Origin": "http://" + host, "Sec-Fetch-Site": "same-origin"}
read, drop = (
    call(url, method, path, headers=headers)[0]
    for method, path in (("GET", f"/v1/trees/t/nodes/{root}/path"), ("DELETE", "/v1/trees/t"))
)
served = [read < 300, drop < 300]
verdict(
    not all(served) if control else any(served), f"with Host {host}, a read gets {read} and a drop {drop}"
)

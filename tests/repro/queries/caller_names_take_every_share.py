"""One script, with one token and one address, gives each request a `Rootline-Caller` of its own, and reads long paths slowly. It takes the whole pool
of queries, and another caller gets 429 for as long as it goes on.

Promise M3 (docs/operating/operating.md: "a greedy script always leaves room for others"). The same page admits that "a name is taken on trust".

Cause: the server's admission gives a share to each name, and has no bound for a token or an address.

Expected: the other caller, which has an address of its own, is served.
--control uses one name throughout."""

import contextlib

from rig_arrow import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, query = c.url("ingest0"), c.url("query0")
c.stop("query0"), c.procs["query0"]["command"].extend(["--max-queries", "16"]), c.start("query0")
must(ingest, "PUT", "/v1/trees/t")
root = chain(ingest, "t", 200_000, bodies=[os.urandom(50).hex().encode() for _ in range(200_000)])
settle(query, "t")


def greedy(number):
    name = "script" if "--control" in sys.argv else f"script-{number}"
    while True:
        conn = http.client.HTTPConnection(query[7:], source_address=("127.0.0.2", 0))
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(conn):
            conn.request("GET", f"/v1/trees/t/nodes/{root + 199_999}/path", headers={"Rootline-Caller": name})
            reply = conn.getresponse()
            while reply.read(128 << 10):
                time.sleep(0.1)
        time.sleep(0.1)


for number in range(40):
    threading.Thread(target=greedy, args=(number,), daemon=True).start()
    time.sleep(0.1)
replies = []
for _ in range(20):
    replies.append(
        call(query, "GET", f"/v1/trees/t/nodes/{root}/path", headers={"Rootline-Caller": "person"})
    )
    time.sleep(0.4)
refused = [body for status, body, _ in replies if status == 429]
print(f"the other caller was refused {len(refused)} times of 20", *refused[:1])
verdict(len(refused) > 10, "one script with many names keeps another caller out")

"""Two query nodes stand behind a balancer that gives them requests in turn, and one is frozen. The client has its defaults.

The client of 0.5.0 has its answer from the other node after 10 s. Now the call is silent for 140 s and then raises `Unavailable`.

Promise: F1, and python.md: "A node that is silent for 10 s is left for the next one".
Cause: python/src/rootline/transport.py, `call`, asks `/healthz` before the second attempt. That uses up the sound node's turn, and
its 200 gives the attempt, which goes to the frozen node again, 130 s. By then `retry_for` is over.
Expected: the answer within `retry_for`.
--control: the client is given both nodes' own addresses.
"""

import http.server
import itertools

import rootline
from rig import *

c = Cluster("--ingest", "1", "--query", "2", "--compact", "1", *INSTANT, "--memory", "1GiB")
urls = [c.url("query0"), c.url("query1")]
with rootline.Client(urls[1]).create_tree("t").writer() as w:
    leaf = w.append(None, [("log", "boot")])
turns, began = itertools.cycle(urls), time.time()


class Balancer(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        url = next(turns)
        print(f"{time.time() - began:.0f} s: {self.path[:20]} to query{urls.index(url)}", flush=True)
        status, body, headers = call(url, "GET", self.path, headers=dict(self.headers), timeout=600)
        self.send_response_only(status or 502)
        for name, value in headers.items():
            if name.lower() not in ("content-length", "transfer-encoding"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


balancer = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Balancer)
balancer.handle_error = lambda *_: None
threading.Thread(target=balancer.serve_forever, daemon=True).start()
client = rootline.Client(urls if "--control" in sys.argv else f"http://127.0.0.1:{balancer.server_port}")
c.signal("query0", signal.SIGSTOP)
answers = []
asking = threading.Thread(target=lambda: answers.append(client.tree("t").path(leaf)), daemon=True)
asking.start()
asking.join(float(os.environ.get("PATIENCE", "40")))
print(f"{len(answers)} answers after {time.time() - began:.0f} s")
verdict(not answers, "no answer, though one node of two is sound")

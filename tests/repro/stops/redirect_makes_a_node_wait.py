"""The store answers every request with 307 and a `Location`, as S3 does for a new bucket in another region, and as a gateway does that
sends HTTP on to HTTPS (with 308). A starting node follows no redirect, and waits for ever. `backup` exits with 75: "Try again".

Promises: D3 (stores.md: for the wrong region, a starting node "exits with 1 and the cause"), R7 (a backup "fails for good if the bucket refuses it").
Cause: server/src/store/diagnosis.rs `diagnose` knows only 301, and takes any other redirect for an outage.
Expected: both exit with 1.
--control answers with 301.
"""

from rig_store import *


class Redirect(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response_only(301 if "--control" in sys.argv else 307)
        self.send_header("Location", f"{url}/elsewhere{self.path}")
        self.send_header("Content-Length", "0")
        self.end_headers()


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Redirect)
url = f"http://127.0.0.1:{server.server_port}"
threading.Thread(target=server.serve_forever, daemon=True).start()
starting = Node("query", "s3://rootline", url, wait=False)
code, said = run("backup", "t", "--store", "s3://rootline", "--endpoint", url, "--backups", "s3://backups")
wait_for(lambda: starting.process.poll() is not None, 20)
print(said, starting.said()[-400:], sep="\n")
ended = starting.process.poll()
verdict((ended, code) != (1, 1), f"the node's exit code is {ended} after 20 s, and the backup's is {code}")

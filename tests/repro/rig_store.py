"""Additions to rig.py: a loopback proxy in front of the stand-in store, further nodes, and the store's keys."""

import http.server
import re
import urllib.parse

from rig import *


def s3_error(status, code, message):
    return (
        status,
        f'<?xml version="1.0"?><Error><Code>{code}</Code><Message>{message}</Message></Error>'.encode(),
    )


def serve_on_loopback(handler):
    """Starts an HTTP server that takes bursts of connections, and returns its URL."""

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 512

        def handle_error(self, *_):
            pass

    server = Server(("127.0.0.1", 0), handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


class Proxy:
    """`answer(method, path, headers)` gives (status, body) and perhaps headers to reply by itself, or None to pass it on.
    The request's body is `headers.body`."""

    def __init__(self, store, answer=lambda *_: None):
        self.store, self.answer, proxy = store, answer, self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, wbufsize = "HTTP/1.1", -1

            def serve(self):
                body = self.headers.body = self.rfile.read(int(self.headers.get("content-length", 0)))
                own = proxy.answer(self.command, self.path, self.headers)
                status, data, headers = (
                    (*own, {})[:3]
                    if own
                    else call(proxy.store, self.command, self.path, body, dict(self.headers))
                )
                self.send_response_only(status or 503)
                for name, value in headers.items():
                    self.send_header(name, value)
                if not headers:
                    self.send_header("Content-Length", len(data))
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else data)

            do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = serve

        self.url = serve_on_loopback(Handler)


class Node:
    def __init__(self, role, store, endpoint, env=KEYS, wait=True):
        self.log = tempfile.TemporaryFile("w+")
        self.process = subprocess.Popen(
            [
                BIN,
                "serve",
                "--role",
                role,
                "--store",
                store,
                "--endpoint",
                endpoint,
                "--listen",
                "127.0.0.1:0",
                "--memory",
                "512MiB",
            ],
            env={**LAG, **env},
            stdout=subprocess.PIPE,
            stderr=self.log,
            text=True,
        )
        atexit.register(self.process.kill)
        self.url = next(
            (word for word in self.process.stdout.readline().split() if word.startswith("http")), None
        )
        for _ in range(300 if wait else 0):
            if call(self.url, "GET", "/healthz")[0] == 200:
                break
            time.sleep(0.1)

    def said(self):
        self.log.seek(0)
        return self.log.read()


def objects(store, prefix=""):
    """The size of each object, by its key."""
    found, more = {}, ""
    while True:
        status, page, _ = call(store, "GET", f"/rootline?list-type=2&prefix={prefix}{more}")
        assert status == 200, page
        found |= {
            key: int(size)
            for key, size in re.findall(r"<Key>(.*?)</Key>.*?<Size>(\d+)", page.decode(), re.DOTALL)
        }
        token = re.search("<NextContinuationToken>(.*?)<", page.decode())
        if not token:
            return found
        more = "&continuation-token=" + urllib.parse.quote(token[1])


def stored_slots(store, prefix=""):
    return slots_among(objects(store, prefix + IN_SLOT_KEYS))


def receipts(store, prefix=""):
    return folder_slots_among(objects(store, prefix + "trees/"))


def lose(store, *slots):
    """Deletes every copy of each. Returns what they held."""
    keys = [key for key in objects(store) if is_slot(key) and place_of(key) in map(place_of, slots)]
    kept = {key: call(store, "GET", "/rootline/" + key)[1] for key in keys}
    for key in kept:
        assert call(store, "DELETE", "/rootline/" + key)[0] == 204
    return kept


def put_back(store, kept):
    for key, content in kept.items():
        assert call(store, "PUT", "/rootline/" + key, content)[0] == 200


def collect_logs(c):
    """A living node keeps its last slots for minutes, so this starts it again."""
    c.stop("ingest0", signal.SIGTERM)
    c.start("ingest0")
    assert wait_for(lambda: not stored_slots(c.url("store0")), 90), "the logs were not collected"


def recover(endpoint):
    """Returns the exit code of `rootline recover`, and all that it said."""
    return run("recover", "--store", "s3://rootline", "--endpoint", endpoint)


def is_corrupt(reply):
    """False for a success. No other failure is allowed."""
    status, body, _ = reply
    assert status == 200 or status and json.loads(body)["error"]["code"] == "corrupt", (status, body)
    return status != 200


def recover_and_append(c, store, was_corrupt, restart):
    """Runs `rootline recover`, which must give something up if and only if the tree `t` was corrupt, and `restart`s the nodes.
    The tree must then take appends. Returns how many events it has kept."""
    code, said = recover(store)
    assert code == 0 and ("gave up" in said) == was_corrupt, said
    restart()
    ingest, query = c.url("ingest0"), c.url("query0")
    assert bool(must(query, "GET", "/v1/trees/t/status")["recoveries"]) == was_corrupt
    events, first = must(query, "GET", "/v1/trees/t/counts")["total"], stream(ingest, "t")
    append(ingest, "t", [node(first, None, ("log", "later"))])
    assert must(query, "GET", "/v1/trees/t/counts")["total"] == events + 1
    return events

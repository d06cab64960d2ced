"""A pause, three slow requests and a kill, on a store that keeps every write: a compact node deletes acknowledged appends that nobody
has merged.

1. The ingest node pauses, so the compact node offers a fence to its log. The ingest node goes on, and takes that place first.
2. The reply that says so takes 40 s to arrive. By then the writer has collected the next place, where the fence lands and stops nobody.
3. The compact node lists the log again. That reply takes a few seconds.
4. Meanwhile the tree `z` gets its first appends. The ingest node is killed, and its successor fences the log for another tree.
5. The compact node finds the log fenced, and takes its listing from step 3 for the whole log.

Promises B1, F1, B14.

Cause: Collector::read_log (crates/engine/src/compact/logs.rs) ends once the log is fenced, without checking that it has read all
slots up to that fence. Collector::pass deletes all that no known epoch needs, read or not. The keeper of `z` does not merge it in
time: its sweep takes one tree a second, the newest first, and there are 300 newer ones. `rootline up` has a --replica-lag of 12.

Expected: all three nodes of `z`.
--control does not delay the reply of step 3."""

# Open: slow collector deletes acknowledged slots

import http.server

from rig_log import *

c = Cluster("--ingest", "2", "--query", "1", "--compact", "1", *INSTANT, "--memory", "512MiB")
c.stop("ingest1", signal.SIGTERM)
ingest, query, store = c.url("ingest0"), c.url("query0"), c.url("store0")
log, listed = None, set()
is_fencing, is_overtaken, first_end, second_delay, second_end = (threading.Event() for _ in range(5))


def lists_the_whole_log(path):
    asked = urllib.parse.parse_qs(urllib.parse.urlsplit(path).query)
    return log and log in path and "list-type" in asked and not is_slot(asked.get("start-after", [""])[0])


class SlowLink(http.server.BaseHTTPRequestHandler):
    """Between the compact node and the store. It changes no request and no reply. Hedges are no faster than what they repeat."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def serve(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if is_slot_write(self.command, self.path):
            is_fencing.set()
            is_hedge = is_overtaken.is_set() and not first_end.is_set()
            (second_end if is_hedge else is_overtaken).wait()
        status, data, headers = call(store, self.command, self.path, body, dict(self.headers))
        if lists_the_whole_log(self.path) and first_end.is_set() and not second_end.is_set() and not CONTROL:
            is_hedge = self.path in listed
            listed.add(self.path)
            if len(listed) == 3:
                second_delay.set()
            second_end.wait()
            time.sleep(is_hedge)
        self.send_response_only(status or 503)
        for name, value in (headers or {"Content-Length": len(data)}).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command == "GET" and status in (200, 206) and log and place_of(self.path) == (log, last + 1):
            while data and not first_end.is_set():
                self.wfile.write(data[:1])
                data = data[1:]
                first_end.wait(3)
        self.wfile.write(b"" if self.command == "HEAD" else data)

    do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = serve


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 512

    def handle_error(self, *_):
        pass


server = Server(("127.0.0.1", 0), SlowLink)
threading.Thread(target=server.serve_forever, daemon=True).start()
reroute(c, "compact0", f"http://127.0.0.1:{server.server_port}")
restart(c, "compact0")
must(ingest, "PUT", "/v1/trees/z?partitions=1")
time.sleep(1)
for n in range(300):
    must(ingest, "PUT", f"/v1/trees/idle{n}?partitions=1")
old = Chain(ingest, "old").grow(3)
log, last = place_of(stored_slots(store)[-1])

c.signal("ingest0", signal.SIGSTOP)
c.start(
    "ingest1"
)  # The last ingest node would keep its log. This one is up only now, so that all trees have one owner.
print("the compact node is about to fence the log:", is_fencing.wait(30))
c.stop("ingest1", signal.SIGTERM)
c.signal("ingest0", signal.SIGCONT)
old.grow()
is_overtaken.set()
old.grow(5)
other = Chain(ingest, "a").grow(20)
must(ingest, "DELETE", "/v1/trees/old")


def is_place_free():
    other.grow()
    return (log, last + 2) not in map(place_of, objects(store, IN_SLOT_KEYS))


print("the writer has collected the next place:", wait_for(is_place_free, 90, pause=1))
first_end.set()
print("the second listing is on its way:", second_delay.wait(3))

before = set(stored_slots(store))
Chain(ingest, "z").grow(3)
slots = set(stored_slots(store)) - before
c.stop("ingest0")
c.start("ingest0")
other.grow()
second_end.set()
print("after the faults, the tree counts", counted(query, "z"))

are_deleted = wait_for(lambda: not slots & set(stored_slots(store)), 90)
restart(c, "query0")
total = counted(query, "z")
print(f"its slots are deleted: {are_deleted}; afterwards: {total}")
verdict(
    total != 3,
    f"after a pause, three slow requests and a kill, a tree of 3 acknowledged nodes counts {total}",
)

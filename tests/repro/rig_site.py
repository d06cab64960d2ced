"""Additions to rig.py: a cluster of any release with tokens, a load with its model, and checks of what an operator keeps."""

import random
import socket
import urllib.parse
import zlib

from rig import *

AUTH = {"Authorization": "Bearer admin"}
TOKENS = {"ROOTLINE_ADMIN_TOKEN": "admin", "ROOTLINE_CLUSTER_TOKEN": "cluster"}
FLAWS, BEGAN = [], time.time()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def expect(holds, flaw):
    if not holds:
        FLAWS.append(flaw)
        say("FLAW:", str(flaw)[:600])
    return holds


class Refused(Exception):
    pass


class Site:
    """Stand-in stores, and nodes that are named like query0 and keep their ports."""

    def __init__(self, stores=1, profile="instant"):
        self.dir = tempfile.mkdtemp(prefix="site-", dir=os.environ.get("WORK"))
        self.processes, self.urls, self.stores = {}, {}, [f"store{n}" for n in range(stores)]
        atexit.register(self.close)
        for name in self.stores:
            self.spawn(name, [BIN, "store", "--dir", f"{self.dir}/{name}", "--profile", profile])
            assert wait_for(lambda url=self.urls[name]: call(url, "GET", "/_faults")[0], 30, 0.1)

    def spawn(self, name, words):
        while name not in self.urls:
            with socket.socket() as probe:
                port = random.randrange(10000, 30000)
                url = f"http://127.0.0.1:{port}"
                if url not in self.urls.values() and probe.connect_ex(("127.0.0.1", port)):
                    self.urls[name] = url
        log = open(f"{self.dir}/{name}.log", "a")
        env = KEYS | TOKENS | LAG | {"TOKIO_WORKER_THREADS": "2"}
        words = [*words, "--listen", self.urls[name][7:]]
        self.processes[name] = subprocess.Popen(words, env=env, stdout=log, stderr=log)

    def store(self, prefix="live"):
        return ["--store", f"s3://rootline/{prefix}", "--endpoint", ",".join(map(self.urls.get, self.stores))]

    def start(self, program, *names, prefix="live"):
        for name in names:
            role = name.rstrip("0123456789")
            self.spawn(name, [program, "serve", "--role", role, *self.store(prefix), "--memory", "2GiB"])
        for name in names:
            is_ready = wait_for(lambda url=self.urls[name]: call(url, "GET", "/healthz")[0] == 200, 60, 0.1)
            assert is_ready, open(f"{self.dir}/{name}.log").read()[-2000:]

    def stop(self, *names, number=signal.SIGTERM):
        stopped = {name: self.processes.pop(name) for name in names}
        for name, process in stopped.items():
            expect(process.poll() is None, f"{name} has ended by itself with {process.returncode}")
            process.send_signal(number)
        for process in stopped.values():
            process.wait()

    def do(self, program, verb, tree, *more, prefix="live"):
        """A command on the store. Returns its exit code and all that it said."""
        words = [program, verb, tree, *self.store(prefix), *more]
        done = subprocess.run(words, env=KEYS, capture_output=True, text=True, timeout=400, check=False)
        said = (done.stdout + done.stderr).strip()
        say(os.path.basename(program), verb, tree, *more, "->", done.returncode, said[-300:])
        return done.returncode, said

    def close(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for log in glob.glob(self.dir + "/*.log"):
                shutil.copy(log, os.environ["KEEP_LOGS"])
        shutil.rmtree(self.dir, ignore_errors=True)


def print_of(one):
    events = [(event["kind"], event["body"]) for event in one.get("events", [])]
    return zlib.crc32(repr((one.get("key"), events)).encode())


class Load:
    """One tree's writers and readers, through any of these nodes. A wrong answer goes to FLAWS."""

    def __init__(self, site, names, tree):
        self.site, self.names, self.tree = site, names, tree
        self.sent, self.acked, self.crashes = {}, [], set()  # `sent` has each id's parent and print
        self.threads, self.is_ending, self.reads, self.longest_wait = [], False, 0, 0

    def ask(self, method, path, body=None, names=None, patience=120):
        end, path = time.time() + patience, f"/v1/trees/{self.tree}{path}"
        while True:
            name = random.choice(names or self.names)
            status, data, _ = call(self.site.urls[name], method, path, body, AUTH, timeout=30)
            if status == 200:
                return json.loads(data)
            if time.time() > end or (status and not json.loads(data)["error"]["retryable"]):
                raise Refused(f"{name}: {method} {path[:100]}: {status} {data[:300]}")
            time.sleep(0.1)

    def open(self, name=None):
        return int(self.ask("POST", "/streams" + (f"?name={name}" if name else ""))["first_id"])

    def append(self, first, count, parent, body_bytes=8):
        nodes = []
        for id in range(first, first + count):
            if self.acked and random.random() < 0.01:
                parent = random.choice(self.acked[-random.choice((50, 5000, len(self.acked))) :])
            kind = "crash" if random.random() < 0.02 else "log"
            one = node(id, parent, (kind, os.urandom(body_bytes // 2).hex()))
            one |= {"key": f"k{id}"} if id % 3 else {}
            self.sent[id], parent = (parent, print_of(one)), id
            self.crashes |= {id} if kind == "crash" else set()
            nodes.append(one)
        began = time.time()
        self.ask("POST", "/nodes", {"nodes": nodes})
        self.longest_wait = max(self.longest_wait, time.time() - began)
        self.acked.extend(range(first, first + count))

    def write(self, body_bytes=8, batches=10**9):
        next_id = parent = None
        while not self.is_ending and (batches := batches - 1) >= 0:
            if next_id is None or random.random() < 0.03:
                next_id = self.open()
            count = random.randint(1, 60)
            self.append(next_id, count, parent, body_bytes)
            next_id, parent = next_id + count, next_id + count - 1
            time.sleep(0.1)

    def check_path(self, leaf, names=None):
        wanted = [leaf]
        while self.sent[wanted[-1]][0]:
            wanted.append(self.sent[wanted[-1]][0])
        path = self.ask("GET", f"/nodes/{leaf}/path", names=names)["nodes"]
        found = [(int(one["id"]), print_of(one)) for one in reversed(path)]
        expect(found == [(id, self.sent[id][1]) for id in wanted], f"the path of {leaf} is wrong")

    def read(self):
        while not self.is_ending:
            time.sleep(0.3)
            if not (acked := self.acked[:]):
                continue
            self.check_path(leaf := random.choice((acked[-1], random.choice(acked))))
            ids = self.ask("GET", f"/keys?key=k{leaf}")["ids"]
            expect(ids == ([str(leaf)] if leaf % 3 else []), f"the key of {leaf} gives {ids}")
            total = self.ask("GET", "/counts?kinds=crash")["total"]
            expect(len(self.crashes & set(acked)) <= total <= len(self.crashes), f"{total} crashes")
            expect(len(acked) <= self.ask("GET", "")["nodes"] <= len(self.sent), "the number of nodes")
            self.reads += 4

    def search(self, names=None, **words):
        """The ids of the crashes on all pages from here on, and the token after them."""
        ids = []
        while True:
            query = urllib.parse.urlencode({"kinds": "crash", "limit": 200} | words)
            page = self.ask("GET", "/events?" + query, names=names)
            ids += [int(one["id"]) for one in page["nodes"]]
            if not page["cursor"]:
                return ids, page["since"]
            words["cursor"] = page["cursor"]

    def follow(self):
        seen, since = self.search()
        while not self.is_ending:
            time.sleep(0.5)
            due = self.crashes & set(self.acked[:])
            more, since = self.search(since=since)
            seen += more
            expect(len(seen) == len(set(seen)), "a follower has got a node twice")
            expect(due <= set(seen) <= self.crashes, "a follower has missed a node")

    def spawn(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception as error:  # noqa: BLE001 (the verdict reports it)
                expect(False, f"{work.__name__}: {error!r}")

        self.threads.append(threading.Thread(target=guarded, daemon=True))
        self.threads[-1].start()

    def end(self):
        self.is_ending = True
        for thread in self.threads:
            thread.join()
        self.threads, self.is_ending = [], False

    def check_export(self, due, names=None, parts=None):
        """Returns the ids, which must include those that are `due` and all their parents."""
        ids = []
        for part in parts or self.ask("GET", "/export/plan", names=names)["parts"]:
            nodes = self.ask("GET", "/export?" + urllib.parse.urlencode({"part": part}), names=names)["nodes"]
            found = {int(one["id"]): (one["parent"] and int(one["parent"]), print_of(one)) for one in nodes}
            expect(found.items() <= self.sent.items(), "an export has a node that was not sent")
            ids += [int(one["id"]) for one in nodes]
        unique = set(ids)
        expect(len(ids) == len(unique), "an export has a node twice")
        expect(unique >= set(due), f"an export lacks {len(set(due) - unique)} nodes")
        expect({self.sent[id][0] for id in unique} <= unique | {None}, "an export lacks a parent")
        return unique


class Marks:
    """A cursor, a token, an export's parts and a stream's name, as one node gives them now."""

    def __init__(self, load, name):
        self.load, self.due, self.name = load, load.acked[:], f"job-{random.getrandbits(32)}"
        page = load.ask("GET", "/events?kinds=crash&limit=5", names=[name])
        self.first_page, self.cursor = [int(one["id"]) for one in page["nodes"]], page["cursor"]
        self.plan = load.ask("GET", "/export/plan", names=[name])
        self.stream = load.open(self.name)
        load.append(self.stream, 3, None)

    def check(self, due, names=None):
        load = self.load
        crashes = load.crashes & set(due)
        exported = load.check_export(self.due, names, self.plan["parts"])
        expect(len(exported) == self.plan["nodes"], "an export's parts have changed")
        later = load.search(names, since=self.plan["since"])[0]
        expect(not exported & set(later) and crashes <= exported | set(later), "an export's token is wrong")
        rest, since = load.search(names, cursor=self.cursor)
        found = self.first_page + rest + load.search(names, since=since)[0]
        expect(len(found) == len(set(found)) and crashes <= set(found), "a cursor is wrong")
        stream = load.ask("POST", f"/streams?name={self.name}", names=names)["first_id"]
        expect(int(stream) == self.stream, "a name gives another stream")

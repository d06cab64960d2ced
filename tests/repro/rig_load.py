"""Additions to rig_arrow.py: many light trees, what the nodes do meanwhile, and a light tree beside a heavy one."""

import asyncio
import multiprocessing
import random
from collections import Counter

from rig_arrow import *

IS_CONTROL = "--control" in sys.argv
APPENDED, TAKEOVERS = ("ingest", "appended_nodes_total"), ("ingest", "takeovers_total")


class Writer:
    """Extends one chain. It repeats a refused batch after `retry_after_ms`, follows `Rootline-Route`, and leaves a
    node that does not answer. It never catches up, so a slow cluster gets less load and not more."""

    def __init__(self, urls, tree):
        self.urls, self.tree, self.url, self.line = urls, tree, random.choice(urls), None

    def go_to(self, url):
        if self.line:
            self.line[1].close()
        self.url, self.line = url, None

    async def exchange(self, method, path, body):
        self.line = self.line or await asyncio.open_connection(*self.url[7:].split(":"))
        reader, writer = self.line
        head = f"{method} /v1/trees/{self.tree}{path} HTTP/1.1\r\nHost: {self.url[7:]}\r\n"
        writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().lower().split("\r\n")
        headers = dict(line.split(": ", 1) for line in lines)
        return (
            int(first.split()[1]),
            headers,
            json.loads(await reader.readexactly(int(headers["content-length"]))),
        )

    async def must(self, method, path, body=""):
        patience = 3
        while True:
            try:
                status, headers, reply = await asyncio.wait_for(self.exchange(method, path, body), patience)
            except (TimeoutError, OSError, EOFError):
                patience = min(2 * patience, 30)
                self.go_to(random.choice(self.urls))
                await asyncio.sleep(0.5)
                continue
            if status == 200:
                if (owner := headers.get("rootline-route", self.url)) != self.url:
                    self.go_to(owner)
                return reply
            assert reply["error"]["retryable"], reply
            await asyncio.sleep(max(0.5, reply["error"].get("retry_after_ms", 0) / 1000))


class Fleet:
    """Trees t0, t1, ..., each of which gets a batch of `nodes` every `interval` seconds. Returns once all are open."""

    def __init__(self, c, trees, interval, nodes=1, body_bytes=20, processes=2):
        self.urls, self.trees, self.batch = (
            [c.url(name) for name in c.names("ingest")],
            trees,
            (nodes, body_bytes),
        )
        context = multiprocessing.get_context("fork")
        self.leaves, self.batches = context.RawArray("Q", trees), context.RawArray("Q", trees)
        self.interval, self.is_on = interval, context.RawValue("b")
        self.processes = [
            context.Process(target=self.run, args=(range(n, trees, processes),), daemon=True)
            for n in range(processes)
        ]
        for process in self.processes:
            process.start()
        atexit.register(self.stop)
        assert wait_for(lambda: all(self.batches), 240), "the trees were not created"
        self.is_on.value = True

    def run(self, numbers):
        async def all_of_them():
            starting = asyncio.Semaphore(48)
            await asyncio.gather(*(self.write(number, starting) for number in numbers))

        asyncio.run(all_of_them())

    async def write(self, number, starting):
        writer, (nodes, body_bytes) = Writer(self.urls, f"t{number}"), self.batch

        async def send(first, parent):
            batch = [
                node(id, id - 1 if id > first else parent, ("log", os.urandom(body_bytes // 2).hex()))
                for id in range(first, first + nodes)
            ]
            await writer.must("POST", "/nodes", json.dumps({"nodes": batch}))
            self.leaves[number] = first + nodes - 1
            self.batches[number] += 1

        async with starting:
            await writer.must("PUT", "")
            await send(int((await writer.must("POST", "/streams"))["first_id"]), None)
        while not self.is_on.value:
            await asyncio.sleep(0.5)
        await asyncio.sleep(random.random() * self.interval)
        while True:
            due = time.time() + self.interval
            await send(self.leaves[number] + 1, self.leaves[number])
            await asyncio.sleep(due - time.time())

    def stop(self):
        for process in self.processes:
            process.kill()
            process.join()


class Meter:
    """Sums of the nodes' metrics by role. A node that does not answer counts as it last did."""

    def __init__(self, c):
        self.c, self.known, self.began = c, {}, time.time()
        self.last = self.read()

    def scrape(self, name):
        status, text, _ = call(self.c.url(name), "GET", "/metrics", timeout=2)
        if status == 200:
            self.known[name] = re.findall(r"^rootline_(\w+)\S* (\S+)$", text.decode(), re.MULTILINE)
        return status == 200

    def read(self):
        names = [name for name in self.c.procs if name != "store0"]
        with ThreadPoolExecutor(len(names)) as pool:
            self.silent = [name for name, answers in zip(names, pool.map(self.scrape, names)) if not answers]
        sums = {"time": time.time()}
        for name in self.c.procs:
            role = self.c.procs[name]["role"]
            for key, value in [
                *self.known.get(name, []),
                ("cpu", cpu(self.c, name) if self.c.alive(name) else 0),
            ]:
                sums[role, key] = sums.get((role, key), 0) + float(value)
        return sums

    def after(self, seconds, is_quiet=False):
        """Waits, prints a line, and returns the rates since the last call."""
        time.sleep(max(0, self.last["time"] + seconds - time.time()))
        before, self.last = self.last, self.read()
        took = self.last["time"] - before["time"]
        rates = {key: (value - before.get(key, 0)) / took for key, value in self.last.items()}
        if is_quiet:
            return rates
        of_roles = (
            f"{role} {rates.get((role, 'store_reads_total'), 0):.0f} reads/s, {rates[role, 'cpu']:.1f} cores, "
            f"{self.last.get((role, 'merges_total'), 0):.0f} merges, "
            f"{max(self.c.mib(name, 'RssAnon') for name in self.c.names(role))} MiB"
            for role in ("ingest", "compact")
        )
        print(
            f"{time.time() - self.began:3.0f} s: {rates[APPENDED]:.0f} nodes/s",
            f"{self.last['ingest', 'takeovers_total']:.0f} takeovers",
            *of_roles,
            f"store {rates['store', 'cpu']:.1f} cores",
            *([f"no answer from {' '.join(self.silent)}"] if self.silent else []),
            sep="; ",
            flush=True,
        )
        return rates


def light_beside_heavy(c, writers, megabytes, seconds):
    """One caller's `writers` send batches of so many `megabytes` to one tree, each with one in flight. Another caller sends
    100 small nodes to another tree four times a second. All wait for `retry_after_ms`. Ends with the verdict: the light
    caller, which wants far less than an equal share, must get a quarter of what it wants, and most of its requests must pass."""
    url, bodies = c.url("ingest0"), pa.array([os.urandom(2000) for _ in range(500 * megabytes)], pa.binary())
    times, refusals = {"heavy": [], "light": []}, {"heavy": Counter(), "light": Counter()}

    def write(tree, first, nodes, bodies, interval):
        headers = {"Content-Type": ARROW, "Rootline-Caller": tree}
        while time.time() < end:
            parents = ids(first - 1, nodes)
            parents[0] = NONE
            body, sent = batch(first, parents, "log", bodies), time.time()
            while (reply := call(url, "POST", f"/v1/trees/{tree}/nodes", body, headers))[0] != 200:
                error = (
                    json.loads(reply[1])["error"] if reply[0] else {"message": "broken", "retryable": True}
                )
                assert error["retryable"], error
                refusals[tree][error["message"]] += 1
                if tree == "heavy" and time.time() > end:
                    return
                time.sleep(error.get("retry_after_ms", 100) / 1000)
            times[tree].append(time.time() - sent)
            first += nodes
            time.sleep(max(0, sent + interval - time.time()))

    for tree in times:
        must(url, "PUT", f"/v1/trees/{tree}")
    with ThreadPoolExecutor(writers + 1) as pool:
        light, *heavy = pool.map(lambda tree: stream(url, tree), ["light"] + ["heavy"] * writers)
        end = time.time() + seconds
        work = [pool.submit(write, "heavy", first, len(bodies), bodies, 0) for first in heavy]
        for done in [*work, pool.submit(write, "light", light, 100, None, 0.25)]:
            done.result()
    said = (
        f"beside a tree that saved {len(times['heavy']) * megabytes} MB, another caller's tree saved "
        f"{len(times['light'])} of {4 * seconds} small batches in {seconds} s; the slowest took "
        f"{max(times['light']):.1f} s; its refusals: {dict(refusals['light'])}"
    )
    print(said)
    verdict(len(times["light"]) < max(seconds, refusals["light"].total()), said)


def start_bench(c, phase, *options):
    """Runs `rootline bench` until the script ends. Returns its process once the phase has begun."""
    urls = ",".join(map(c.url, c.names("query") + c.names("ingest")))
    command = [BIN, "bench", "--url", urls, "--store-url", c.url("store0"), "--phases", phase]
    command += ["--warmup", 0, "--seconds", 900, "--settle", 0, "--keys", "false", *options]
    log = f"{c.dir}/logs/bench.log"
    bench = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=open(log, "w"))
    atexit.register(bench.kill)
    has_begun = wait_for(
        lambda: bench.poll() or re.search(rf"^{phase} \d+ s", open(log).read(), re.MULTILINE), 200
    )
    assert has_begun and bench.poll() is None, open(log).read()[-500:]
    return bench


def start_fleet(c, rate, trees=1000, writers=4000):
    """The phase `fleet` of the benchmark, with four partitions a tree and one batch a second from each writer.
    Returns once all its trees are made and the writers have begun."""
    bench = start_bench(
        *(
            c,
            "fleet",
            "--nodes",
            "1k",
            "--depth",
            100,
            "--writer-changes",
            1,
            "--trees",
            trees,
            "--partitions",
            4,
        ),
        *("--writers", writers, "--rate", rate, "--batch-interval", 1000, "--queriers", 1),
    )
    meter = Meter(c)
    assert wait_for(lambda: meter.after(3, is_quiet=True)[APPENDED] > 0.7 * rate, 240, pause=0), (
        "no load came"
    )
    return bench


def logged(c, text):
    return sum(open(log).read().count(text) for log in glob.glob(f"{c.dir}/logs/*"))

"""Additions to rig_store.py: a tree with records of copies, its restored copy, and backups that stall."""

from rig_store import *

OLD, NEW = "s3://rootline", "s3://rootline/new"


def do(*command):
    code, said = run(*command)
    assert code == 0, said


class Twins:
    """The tree `to` under OLD, and under NEW as restored from s3://backups. Both have grown since."""

    def __init__(self, has_copied_again):
        c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
        self.url, self.store = url, store = c.url("query0"), c.url("store0")
        must(url, "PUT", "/v1/trees/from")
        first = stream(url, "from")
        append(url, "from", [node(first + n, None, ("log", f"run {n}")) for n in range(2)])
        do("copy-paths", "from", "to", first, "--url", url)
        for tree in ("from", "to"):
            do(*self.words("backup", tree, OLD))
            do(*self.words("restore", tree, NEW))
        restored = Node("ingest", NEW, store).url
        if has_copied_again:
            do("copy-paths", "from", "to", first + 1, "--url", restored)
        else:
            self.append(restored)
        self.append()

    def append(self, url=None):
        append(url or self.url, "to", [node(stream(url or self.url, "to"), None)])

    def words(self, verb, tree, prefix, backups="s3://backups", endpoint=None):
        return [verb, tree, "--store", prefix, "--endpoint", endpoint or self.store, "--backups", backups]


class HeldBackup:
    """A backup of `to` that has come to its first write of a key which ends with `at`."""

    def __init__(self, trees, prefix, backups, at):
        has_come, may_go = threading.Event(), threading.Event()

        def answer(method, path, _):
            if method == "PUT" and path.endswith(at):
                has_come.set()
                may_go.wait()

        words = trees.words("backup", "to", prefix, backups, Proxy(trees.store, answer).url)
        self.release, self.process = may_go.set, subprocess.Popen([BIN, *words], env=KEYS)
        atexit.register(self.process.kill)
        assert has_come.wait(40)

    def end(self):
        self.release()
        return self.process.wait()

"""A gateway before the store that can hold requests on their way, and fail over to a replica that lags. No request fails meanwhile."""

from rig_store import *


class Gateway(Proxy):
    """Requests for which `holds(method, path)` is true wait until `release()`, and then go to whichever store is the current one."""

    def __init__(self, c):
        self.c, self.holds = c, lambda *_: False
        self.has_held, self.released = threading.Event(), threading.Event()

        def hold(method, path, _):
            if self.holds(method, path):
                self.has_held.set()
                self.released.wait()

        super().__init__(c.url("store0"), hold)
        self.nodes = [name for name in c.procs if name != "store0"]
        for name in self.nodes:
            c.stop(name, signal.SIGTERM)
            p = c.procs[name]
            p["command"] = [word.replace(self.store, self.url) for word in p["command"]]
            p["env"] = {key: value.replace(self.store, self.url) for key, value in p["env"].items()}
        self.restart_nodes()

    def restart_nodes(self):
        for name in self.nodes:
            self.c.stop(name)
        for name in self.nodes:
            self.c.start(name)

    def restart_and_recover(self):
        """What an operator does after a failover. Says whether the tree `t` was corrupt in between, and how many events it has kept."""
        self.restart_nodes()
        was_corrupt = is_corrupt(final(self.c.url("query0"), "GET", "/v1/trees/t/counts"))
        # The replica may have been made between the two copies of a slot.
        code, said = run("verify", "t", "--repair", "--store", "s3://rootline", "--endpoint", self.store)
        assert code == int(was_corrupt), said
        events = recover_and_append(self.c, self.store, was_corrupt, self.restart_nodes)
        assert self.c.verify("t", self.store)[0] == 0
        print(f"corrupt until the recovery: {was_corrupt}; it has kept {events} events")
        return was_corrupt, events

    def replicate(self):
        """Starts a second store on a copy of this moment."""
        c = self.c
        c.signal("store0", signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(c.dir + "/store", c.dir + "/replica")
        c.signal("store0", signal.SIGCONT)
        replica = subprocess.Popen(
            [
                *c.procs["store0"]["command"][:2],
                "--dir",
                c.dir + "/replica",
                "--listen",
                "127.0.0.1:0",
                "--profile",
                "instant",
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        atexit.register(replica.kill)
        self.replica = replica.stdout.readline().split()[-1]

    def release(self):
        self.released.set()
        time.sleep(0.5)

    def fail_over(self, lands_before, kills=None):
        """The held requests land just before the failover, or just after it. It `kills` a node before they do."""
        assert self.has_held.wait(60), "no request was held"
        if kills:
            self.c.stop(kills)
        if lands_before:
            self.release()
        self.store = self.replica
        self.release()

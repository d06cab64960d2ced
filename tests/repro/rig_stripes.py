"""A small cluster on two stand-ins. Either can go back alone, which its last backup must survive."""

from rig_log import *

ROLES = ("ingest", "compact")


class TwoStores:
    count = 2

    def __init__(self, env=KEYS, first_roles=ROLES):
        self.dir, self.env = tempfile.mkdtemp(prefix="data-", dir=os.environ.get("WORK")), env
        atexit.register(shutil.rmtree, self.dir, True)
        self.start(first_roles)

    def start(self, roles=ROLES):
        command = [BIN, "store", "--listen", "127.0.0.1:0", "--profile", "instant", "--dir"]
        self.processes = [
            subprocess.Popen(
                [*command, f"{self.dir}/{index}"],
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                text=True,
            )
            for index in range(self.count)
        ]
        for store in self.processes:
            atexit.register(store.kill)
        self.stores = [store.stdout.readline().split()[-1] for store in self.processes]
        nodes = [Node(role, "s3://rootline", ",".join(self.stores), self.env) for role in roles]
        self.url, self.processes = nodes[0].url, [one.process for one in nodes] + self.processes

    def copy(self):
        for process in self.processes:
            process.send_signal(signal.SIGSTOP)
        assert wait_for(lambda: all(is_stopped(process.pid) for process in self.processes), 10, pause=0.002)
        for index in range(self.count):
            shutil.copytree(f"{self.dir}/{index}", f"{self.dir}/copy{index}")
        for process in self.processes:
            process.send_signal(signal.SIGCONT)

    def go_back(self, *indexes):
        """These stores fail over to their copies, and all processes start again."""
        for process in self.processes:
            process.kill()
            process.wait()
        for index in indexes:
            shutil.rmtree(f"{self.dir}/{index}")
            os.rename(f"{self.dir}/copy{index}", f"{self.dir}/{index}")
        self.start()

    def run(self, *words):
        return run(*words, "--store", "s3://rootline", "--endpoint", ",".join(self.stores))

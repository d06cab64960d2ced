"""What the scripts on the levels share. Needs numpy and pyarrow."""

from rig_arrow import *

CONTROL = "--control" in sys.argv


def small_cluster(mib, *options, partitions=1):
    """One node of each role, and the tree t."""
    c = Cluster(*SMALL, *options, "--memory", f"{mib}MiB")
    must(c.url("ingest0"), "PUT", f"/v1/trees/t?partitions={partitions}")
    return c


def encoded(first, parents, events, compression=None):
    parents = np.asarray(parents, np.int64)
    table = pa.table(
        {"id": ids(first, len(parents)), "parent": pa.array(parents, mask=parents == NONE), "events": events}
    )
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(
        sink, table.schema, options=pa.ipc.IpcWriteOptions(compression=compression)
    ) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def bare(first, parents):
    """A batch of nodes that have no events."""
    none = pa.StructArray.from_arrays([pa.array([], pa.utf8()), pa.array([], pa.binary())], ["kind", "body"])
    return encoded(first, parents, pa.ListArray.from_arrays(np.zeros(len(parents) + 1, np.int32), none))


def post(c, body):
    must(c.url("ingest0"), "POST", "/v1/trees/t/nodes", body, {"Content-Type": ARROW})


def runs(c):
    """The number of the levels' runs in each tier."""
    levels = must(c.url("ingest0"), "GET", "/v1/trees/t/status")["levels"]
    return {level["level"]: level["spans"] for level in levels if level["level"] < 8}


def lag(c):
    return must(c.url("ingest0"), "GET", "/v1/trees/t")["pack_lag_s"]


def restart(c, name):
    c.stop(name)
    c.start(name)


def path_of(c, leaf, options="", timeout=150):
    """Returns the status, the table or the error, and the headers."""
    status, data, headers = call(
        c.url("query0"),
        "GET",
        f"/v1/trees/t/nodes/{leaf}/path?{options}",
        headers={"Accept": ARROW},
        timeout=timeout,
    )
    return status, pa.ipc.open_stream(data).read_all() if status == 200 else data, headers


class HardLimit:
    """Does to one node what a cgroup and a supervisor do: kills it above so many MiB, and starts it again."""

    def __init__(self, c, name, mib):
        self.c, self.name, self.mib, self.kills, self.peak, self.is_over = c, name, mib, 0, 0, False
        self.thread = threading.Thread(target=self.watch, daemon=True)
        self.thread.start()

    def watch(self):
        while not self.is_over:
            self.peak = max(self.peak, self.c.mib(self.name))
            if self.c.mib(self.name) > self.mib:
                restart(self.c, self.name)
                self.kills += 1
            time.sleep(0.01)

    def end(self):
        self.is_over = True
        self.thread.join()
        self.peak = max(self.peak, self.c.mib(self.name))

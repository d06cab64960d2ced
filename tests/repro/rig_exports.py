"""A nightly job that exports what a tree has gained, and imports it into a copy."""

from rig_clients import *


class Mirror:
    """In the control, each export is whole."""

    def __init__(self):
        self.cluster, self.url = small_cluster()
        must(self.url, "PUT", "/v1/trees/source")
        self.next_id, self.since = stream(self.url, "source"), []

    def add(self, parent, *events, **more):
        append(self.url, "source", [node(self.next_id, parent, *events, **more)])
        self.next_id += 1
        return self.next_id - 1

    def carry_over(self):
        """The import's exit code."""
        file = f"{self.cluster.dir}/nodes.parquet"
        said = run("export", "source", "-o", file, *self.since, "--url", self.url)[1]
        self.since = [] if CONTROL else ["--since", re.search(r"--since (\S+)`", said)[1]]
        code, said = run("import", "copy", file, "--url", self.url)
        print(said)
        return code

    def judge(self, codes):
        saved, all_nodes = count_of(self.url, "copy"), count_of(self.url, "source")
        verdict(
            shape(self.url, "copy") != shape(self.url, "source"),
            f"the imports end with {codes}, and the copy has {saved} of {all_nodes} nodes",
        )

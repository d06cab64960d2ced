"""Drops that a withdrawal overtakes, of a tree that has lost a file or whose store is full."""

from rig_log import counted, reroute, restart
from rig_retention import *

FULL = s3_error(507, "XMinioStorageFull", "full")


class Doomed:
    """A cluster with the closed and merged tree `t`. Its query node reaches the store through `proxy`."""

    def __init__(self):
        self.cluster = c = small_cluster()
        self.url, self.store, self.withdrawals = c.url("ingest0"), c.url("store0"), []
        self.proxy = Proxy(self.store)
        reroute(c, "query0", self.proxy.url)
        restart(c, "query0")
        self.door, self.ids = c.url("query0"), campaign(self.url)
        do("close", "t", "--url", self.url)
        assert wait_for(lambda: self.files() and not described(self.url)["merge_lag_s"], 60, 0.1)

    def files(self):
        return [key for key in objects(self.store) if "/0/data/" in key]

    def lose_a_file(self):
        assert call(self.store, "DELETE", "/rootline/" + self.files()[0])[0] == 204

    def withdraw_once(self):
        """Says whether this call has done it."""
        if self.withdrawals:
            return False
        self.withdrawals.append(do("retain", "t", "--forever", "--url", self.url))
        return True

    def must_stay(self):
        assert self.withdrawals
        status = ask(self.url, "GET", "/v1/trees/t/incarnation")[0]
        verdict(status == 404, "the tree is gone after a confirmed withdrawal")

    def must_be_whole_unless(self, is_dropped):
        restart(self.cluster, "query0")
        count = counted(self.cluster.url("query0"), "t")
        verdict(
            not is_dropped and count != len(self.ids),
            f"the drop was refused, {len(self.files())} files are left, and a count of {len(self.ids)} events gives {count}",
        )

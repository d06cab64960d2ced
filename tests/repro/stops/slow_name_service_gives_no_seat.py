"""Each look-up of a host name takes 5 s, as when a resolver's first server is down. The only ingest node restarts, and appends stop.

Promise F1: a restart costs time.
Cause: the 2 s in which a node must connect to another cover the look-up, and its answer is thrown away (server/src/transport/lines.rs).

Expected: appends resume. --control has quick look-ups.
"""

# Needs: cc

from rig import *

SLOW_LOOK_UP = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    if (name && !strcmp(name, "localhost")) sleep(5);
    return ((typeof(getaddrinfo) *)dlsym(RTLD_NEXT, "getaddrinfo"))(name, port, hints, found);
}
"""

c = Cluster(*SMALL, *INSTANT, "--memory", "256MiB")
query, library = c.url("query0"), c.dir + "/slow.so"
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_LOOK_UP, text=True, check=True
)
must(query, "PUT", "/v1/trees/t")
first = stream(query, "t")

names = ["query0", "compact0", "ingest0"]
for name in names:
    c.stop(name, signal.SIGTERM)
c.procs["ingest0"]["command"] += ["--advertise", c.url("ingest0").replace("127.0.0.1", "localhost")]
for name in names:
    if "--control" not in sys.argv:
        c.procs[name]["env"]["LD_PRELOAD"] = library
    c.start(name)
replies = []


def is_saved():
    replies.append(call(query, "POST", "/v1/trees/t/nodes", {"nodes": [node(first, None)]})[:2])
    return replies[-1][0] == 200 and len(must(query, "GET", "/v1/status")["members"]) == 3


verdict(not wait_for(is_saved, 40), f"no append was saved, or the node did not serve, in 40 s: {replies[-1]}")

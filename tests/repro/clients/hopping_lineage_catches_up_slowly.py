"""A lineage that hops between two agents at each node is spooled whole, as after an outage. Each hop needs a look-up, and the
pause between look-ups must not grow to a second.

Expected: 60 nodes are saved in 15 s. --control gives them all to one agent.
"""

# By hand: it times the agents

from rig import *

NODES = 60
c = Cluster(*SMALL, *INSTANT)
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
lines = [json.dumps({"key": f"n{n}", "parent_key": f"n{n - 1}" if n else None}) for n in range(NODES)]
machines = 1 if "--control" in sys.argv else 2


def save(machine):
    command = [BIN, "agent", "t", "--url", url, "--spool", f"{c.dir}/spool{machine}"]
    subprocess.run(command, input="\n".join(lines[machine::machines]) + "\n", text=True, env={}, check=True)


began = time.time()
list(ThreadPoolExecutor().map(save, range(machines)))
took = time.time() - began
assert must(url, "GET", "/v1/trees/t")["nodes"] == NODES
said = f"{NODES} nodes were saved in {took:.1f} s"
print(said)
verdict(took > 15, said)

"""One worker advances 10,000 runs in turn, 200 steps each. Their leaves are given to `copy-paths`, on nodes of the default 4 GiB.

It fails for good with "the answer needs over this node's ... MiB; ask for fewer paths at once". The tree has only 2M nodes.
This is the retention recipe's command, which takes a corpus on standard input.

Promise: I17 (cli.md: "This copies any number of paths"; it "needs the resources of an import").
Cause: crates/cli/src/import/copy.rs, `plan_copy`, asks for unions of 10,000 leaves and does not split one that gets `too_large`.
A union's memory on the server grows with its ranges of ids, and here each node is one: the runs are too short for spans.
Expected: the paths are copied, in smaller groups if need be.
--control: the worker writes each run to its end before the next.
"""

import io

import numpy
import pyarrow as pa
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "4GiB")
url, RUNS, STEPS, CONTROL = c.url("query0"), 10_000, 200, "--control" in sys.argv
must(url, "PUT", "/v1/trees/t")
first, nodes = stream(url, "t"), RUNS * STEPS
for start in range(0, nodes, 50_000):
    n = numpy.arange(start, start + 50_000)
    parents = numpy.where(n % STEPS, n - 1, 0) if CONTROL else numpy.maximum(n - RUNS, 0) * (n >= RUNS)
    table, body = pa.table({"id": first + n, "parent": pa.array(first + parents, mask=n == 0)}), io.BytesIO()
    with pa.ipc.new_stream(body, table.schema) as out:
        out.write_table(table)
    must(url, "POST", "/v1/trees/t/nodes", body.getvalue(), {"Content-Type": ARROW})
wait_for(lambda: not must(url, "GET", "/v1/trees/t")["pack_lag_s"], 60)
leaves = range(STEPS - 1, nodes, STEPS) if CONTROL else range(nodes - RUNS, nodes)
done = subprocess.run(
    [BIN, "copy-paths", "t", "kept", "--ids", "-", "--url", url],
    text=True,
    capture_output=True,
    input="\n".join(str(first + leaf) for leaf in leaves),
    timeout=200,
)
print(done.returncode, done.stderr.strip())
verdict(done.returncode, "copy-paths cannot copy 10,000 paths of 200 nodes")

"""An import is interrupted, and the object that holds its stream's name is lost. Run again, it adds the saved part a second time, and exits with 0.

Promise I15 ("the same nodes are saved once ... a second run continues an interrupted one"), W10 (a name gives the same stream while the tree
lives). docs/internals/promises.md says only that the name "gives a new stream".

Cause: `trees/ID/streams/NAME` is the only record of a name, so its loss reads as a name that was never used, and `verify` does not miss it.
crates/cli/src/import/upload.rs finds an earlier import by its content only if that is whole.

Expected: no node twice, whether the second import succeeds or fails.
--control deletes nothing."""

from rig_store import *

N, c = 150_000, Cluster(*SMALL, "--memory", "1GiB")
url, store, file = c.url("query0"), c.url("store0"), c.dir + "/nodes.csv"
open(file, "w").write(
    "key,parent_key,kind,body\n"
    + "".join(f"s{n},{f's{n - 1}' if n else ''},log,{os.urandom(100).hex()}\n" for n in range(N))
)
must(url, "PUT", "/v1/trees/t")
count = lambda: must(url, "GET", "/v1/trees/t")["nodes"]
c.faults(links={"ingest": 3e6})
first = subprocess.Popen([BIN, "import", "t", file, "--url", url])
while first.poll() is None and not count():
    time.sleep(0.02)
first.send_signal(signal.SIGINT), first.wait(), c.faults(), time.sleep(5)
print("after the interrupt:", count(), "nodes")
for key in objects(store, "trees/"):
    if "/streams/" in key and "--control" not in sys.argv:
        call(store, "DELETE", "/rootline/" + key)
print("verify exits", c.verify("t")[0], "; the second import:", run("import", "t", file, "--url", url))
verdict(
    count() > N,
    f"the tree has {count()} nodes for {N}, and the root's key names {len(must(url, 'GET', '/v1/trees/t/keys?key=s0')['ids'])}",
)

"""An import that is under way while its tree is restored adds nodes that another import has added since. Both exit with 0.

The tree has had two imports, and its backup has the first. A third import is paused or slow. The tree is dropped and restored, and
the job is started again and ends well. Then the first run goes on, and each of its keys names two nodes, with no warning.

Promise: interrupted, repeated or simultaneous imports and copies save each node once (I18). recovery.md#ended-streams has
`import` go on after a restore, and a restore ends every stream so that a kept id never names another node (J1).

Cause: a turn is won by appending its record at the id after the last record that it has seen (crates/cli/src/births/records.rs
`Records::write`). A restore does not end the stream of a tree of records, so the job's second run gives the lost record's id to
its own record. The stalled run then follows that one, which it has never read, and wins a turn with an old comparison.

Right: the stalled import fails, or adds nothing. The control leaves the drop and the restore out. With `--failover`, the store
goes back to a copy instead, and `recover --failover` runs as the manual says. That keeps even the incarnation.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT)
url, store, NODES = c.url("query0"), c.url("store0"), ["compact0", "query0", "ingest0"]
is_control, is_failover = "--control" in sys.argv, "--failover" in sys.argv
STORES = ("--store", "s3://rootline/", "--endpoint", store, "--backups", "s3://rootline/backups-of-t")
has_stalled, goes_on = threading.Event(), threading.Event()


def import_run(key, url=url):
    with tempfile.NamedTemporaryFile("w", dir=c.dir, suffix=".csv") as file:
        print(
            f"key,parent_key,kind,body\nboot,,log,started\n{key},boot,crash,disk full", file=file, flush=True
        )
        print(outcome := run("import", "t", file.name, "--url", url, "--retry-for", 100))
    return outcome[0]


def stall(method, path, _):
    if method == "POST" and path == "/v1/trees/t/streams" and not has_stalled.is_set():
        has_stalled.set()
        goes_on.wait()


def pass_on(method, path, headers):
    """The rig's proxy cannot pass a reply in chunks."""
    stall(method, path, headers)
    status, data, replied = call(url, method, path, headers.body, dict(headers))
    kept = {
        name: value
        for name, value in replied.items()
        if name.lower() not in ("transfer-encoding", "trailer", "content-length", "rootline-route")
    }
    return status, data, kept | {"Content-Length": len(data)}


def while_stopped(work):
    for name in NODES:
        c.stop(name, signal.SIGTERM)
    done = work()
    for name in NODES:
        c.start(name)
    return done


def copy_of_the_store():
    return {key: call(store, "GET", "/rootline/" + key)[1] for key in objects(store)}


def fail_over():
    for key in objects(store):
        assert call(store, "DELETE", "/rootline/" + key)[0] == 204
    put_back(store, replica)
    code, said = run("recover", "--failover", "--store", "s3://rootline", "--endpoint", store)
    assert code == 0, said


assert import_run("run-1") == 0
if is_failover:
    replica = while_stopped(copy_of_the_store)
else:
    assert run("backup", "t", *STORES)[0] == 0
assert import_run("run-2") == 0
stalled = ThreadPoolExecutor().submit(import_run, "run-3", Proxy(url, pass_on).url)
assert has_stalled.wait(30)
if is_failover and not is_control:
    while_stopped(fail_over)
elif not is_control:
    assert run("drop", "t", "--url", url)[0] == 0
    assert run("restore", "t", *STORES)[0] == 0
assert import_run("run-3") == 0
goes_on.set()
code = stalled.result()
keys = sorted(node["key"] for node in must(url, "GET", "/v1/trees/t/export")["nodes"])
verdict(keys.count("run-3") != 1, f"the stalled import exits with {code}, and the tree has the keys {keys}")

"""All nodes are stopped, and the operator goes back to a plain copy of the prefix with the commands of deploying.md. A tree was dropped after
the copy, or with --appends it has grown. Either leaves later objects of the same size as the copy's.

Promises: deploying.md, Copying the whole prefix ("the nodes serve what the copy holds"), R12.
Cause: the manual took `aws s3 sync --delete` for emptying the prefix. That skips an object whose size is the same and whose version in the
bucket is the newer one, so the tree stayed unknown, or was `corrupt`.
Expected: the copy's nodes.
--sync uses that command.
"""

# Needs: aws

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, store, NODES = c.url("query0"), c.url("store0"), ("query0", "ingest0", "compact0")
OWN = {"AWS_DEFAULT_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true", **KEYS}


def aws(*words):
    subprocess.run(
        ["aws", "--endpoint-url", store, "s3", *words, "--only-show-errors"], env=os.environ | OWN, check=True
    )


def stop():
    for name in NODES:
        c.stop(name, signal.SIGTERM)


def start():
    for name in NODES:
        c.start(name, wait=False)
    assert wait_for(lambda: all(call(c.url(name), "GET", "/healthz")[0] == 200 for name in NODES), 30, 0.1)


def grow():
    for _ in range(16):
        append(url, "t", [node(stream(url, "t"), None, ("log", "a root"))])


must(url, "PUT", "/v1/trees/t")
grow()
if "--appends" in sys.argv:
    stop()
    start()
    grow()
saved = must(url, "GET", "/v1/trees/t/counts")["total"]
stop()
aws("sync", "s3://rootline", c.dir + "/copy")
size = objects(store)["catalog/t"]
time.sleep(1.1)

start()
if "--appends" in sys.argv:
    grow()
else:
    must(url, "DELETE", "/v1/trees/t")
    # The descriptor lists the dropped tree until its files are gone.
    wait_for(lambda: objects(store)["catalog/t"] == size, 40)
stop()

if "--sync" in sys.argv:
    aws("sync", "--delete", c.dir + "/copy", "s3://rootline")
else:
    aws("rm", "--recursive", "s3://rootline")
    aws("cp", "--recursive", c.dir + "/copy", "s3://rootline")
start()
status, counts, _ = call(url, "GET", "/v1/trees/t/counts")
print(status, counts[:200].decode())
verdict(
    json.loads(counts).get("total") != saved, f"the copy holds {saved} nodes, and their tree gives {status}"
)

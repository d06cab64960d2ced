"""One look-up of two keys finds a child, and says that no node has its parent's key.

Promises B5 and X1: each query reads one committed snapshot, and never shows a node without its ancestors.
docs/architecture.md counts a key among the questions across a tree.

Cause: crates/engine/src/query/keys.rs, `find_keys`, takes `Tree::prove_all` and not `Tree::snapshot`, as do `find_key`
and a union of keys. That reads each partition's end at another moment. Here one slow read of a manifest parts them.

Right: the answer has both nodes, only the parent, or neither. The control delays no read.
"""

# Open: a look-up of keys finds a child without its parent

from rig_store import *

c = Cluster(*SMALL, *INSTANT)
ingest, store = c.url("ingest0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t?partitions=2")
parent, of_parent = stream(ingest, "t"), receipts(store)
child = stream(ingest, "t")
(childs_manifest,) = (partition_folder(key) + "manifest" for key in receipts(store) if key not in of_parent)
is_asked, may_answer = threading.Event(), threading.Event()


def delay(method, path, _):
    if method == "GET" and path.endswith(childs_manifest):
        is_asked.set()
        if "--control" not in sys.argv:
            may_answer.wait(30)


query = Node("query", "s3://rootline", Proxy(store, delay).url).url
answer = ThreadPoolExecutor().submit(must, query, "POST", "/v1/trees/t/keys", {"keys": ["parent", "child"]})
assert is_asked.wait(30), "the manifest was not read"
time.sleep(1)
append(ingest, "t", [node(parent, None, key="parent")])
append(ingest, "t", [node(child, parent, key="child")])
may_answer.set()
parents, children = answer.result()["ids"]
verdict(children and not parents, "one look-up found the child's key, and no node with its parent's")

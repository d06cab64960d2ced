"""A writer has two batches in flight, and the second continues the first. The first's write fails, and its owner gives the
partition up, while the second is still looking up another parent. Under overload, takeovers did this to 13 of 14 generators.

Expected (promise 5): 200 or a retryable error for the second. A final 422 ends the writer, although it did nothing wrong.
"""

from rig_store import *

c = Cluster(*SMALL)
store, first_url = c.url("store0"), c.url("ingest0")
must(first_url, "PUT", "/v1/trees/t?partitions=1")
old = stream(first_url, "t")
append(first_url, "t", [node(old, None, ("log", "an old node"))])
assert wait_for(lambda: any("/data/" in key for key in objects(store)), 60), "the log was not merged"
time.sleep(2)
c.stop("ingest0")

writes_fail, reads_go_on = threading.Event(), threading.Event()
reads_go_on.set()


def answer(method, path, _):
    if is_slot_write(method, path) and writes_fail.is_set():
        return s3_error(500, "InternalError", "try again")
    if method == "GET" and "/data/" in path:
        reads_go_on.wait(20)


url = Node("ingest", "s3://rootline", Proxy(store, answer).url).url
first = stream(url, "t")
send = lambda *nodes: call(url, "POST", "/v1/trees/t/nodes", {"nodes": list(nodes)})[:2]
writes_fail.set()
pool = ThreadPoolExecutor(2)
one = pool.submit(send, node(first, None, ("log", "first batch")))
time.sleep(4)
reads_go_on.clear()
two = pool.submit(send, node(first + 1, first, ("log", "goes on")), node(first + 2, old, ("log", "forks")))
print("first batch:", one.result())
writes_fail.clear()
reads_go_on.set()
status, body = two.result()
print("second batch:", status, body)
verdict(
    status not in (0, 200) and not json.loads(body)["error"]["retryable"],
    f"a correct batch was refused for good with {status}",
)

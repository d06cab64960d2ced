"""M5: "Queries and appends never compete for admission", but a union of paths is charged to the pool of appends.

A reader asks an ingest node for unions of 10,000 ids, which is allowed. Each holds 16 times its body, 3.7 MB, of the
pool of appends for as long as it waits for its paths. Meanwhile a writer with another name gets 429 "no room for more
appends", though the node has no other append. The other way round, uploads that fill a caller's share of appends make
its unions fail with that same message.

Cause: server/src/admission/bodies.rs, `receive_question`, takes its permit from `self.pool`, which is "appends", and
routes/across.rs, `paths`, keeps it until the engine has answered.

Expected: no append is refused for room, and no union for appends. --control asks for single paths instead.
"""

from rig_arrow import *

is_control, READERS = "--control" in sys.argv, 24
c = Cluster(*SMALL, "--memory", "256MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t")
first = chain(url, "t", 10_000)
leaves = {"ids": [str(first + n) for n in range(10_000)]}
ask_one = lambda name: call(
    url,
    *(
        ("GET", f"/v1/trees/t/nodes/{first + 9999}/path", None)
        if is_control
        else ("POST", "/v1/trees/t/paths", leaves)
    ),
    {"Rootline-Caller": name},
    keep=False,
)
for_room = lambda status, data, _: status == 429 and b"more appends" in data
end = time.time() + 12


def read(_):
    while time.time() < end:
        if ask_one("reader")[0] != 200:
            time.sleep(0.25)


readers = ThreadPoolExecutor(READERS).map(read, range(READERS))
id, appends, large = stream(url, "t"), [], b"x" * 4_000_000
while time.time() < end:
    reply = call(
        url,
        "POST",
        "/v1/trees/t/nodes",
        batch(id, [NONE] * 4, bodies=large),
        {"Content-Type": ARROW, "Rootline-Caller": "writer"},
    )
    id += 4 * (reply[0] == 200)
    appends.append(for_room(*reply))
    time.sleep(0.25)
list(readers)

uploads = [http.client.HTTPConnection(url[7:]) for _ in range(4)]
for upload in uploads:
    upload.request(
        "POST",
        "/v1/trees/t/nodes",
        b'{"nodes": [',
        {"Content-Length": str(16 << 20), "Rootline-Caller": "both"},
    )
time.sleep(1)
is_union_refused = for_room(*ask_one("both"))
said = f"{sum(appends)} of {len(appends)} lone appends found no room beside the reader; a query was refused for the room of appends: {is_union_refused}"
print(said)
verdict(any(appends) or is_union_refused, said)

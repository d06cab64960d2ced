"""A bit flips in the witness of every running node, and in each record of a birth.

Promises B1 and B7: no answer is wrong or `corrupt`. A node that cannot read its witness exits, and serves again once it is restarted.
--control damages nothing."""

from rig_log import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
chain = Chain(url, "t").grow(3)
names = [name for name in c.procs if name != "store0"]
for name in names:
    c.signal(name, signal.SIGSTOP)
for key in [] if CONTROL else [*objects(store, "witnesses/"), *objects(store, "births/")]:
    content = bytearray(call(store, "GET", "/rootline/" + key)[1])
    content[-1] ^= 1
    assert call(store, "PUT", "/rootline/" + key, bytes(content))[0] == 200
for name in names:
    c.signal(name, signal.SIGCONT)

work = ThreadPoolExecutor().submit(lambda: [(chain.grow(), time.sleep(1)) for _ in range(20)])
while not work.done():
    for name in names:
        if not c.alive(name):
            print(name, "has exited")
            c.start(name)
    time.sleep(0.5)
work.result()
found, code = counted(url, "t", patience=60), c.verify("t")[0]
verdict(found != 23 or code, f"of 23 events the tree gives {found}, and verify exits with {code}")

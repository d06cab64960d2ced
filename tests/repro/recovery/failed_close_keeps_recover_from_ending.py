"""A tree has lost a slot, so its close has failed. Writers go on sending to it through two nodes. After a minute `recover` gives
up with "the tree keeps changing", although no append is taken. Without the close it needs a few seconds.

Promise, R1: the commands may run beside a busy cluster. CHANGELOG.md: `recover` "ends beside running writers".
Cause, by reading: each call to a tree that is `Closing` runs `Tree::end_epochs`, whose `break_seal` also breaks a living recovery's seal.
Right: it recovers the tree. --control does not ask for the close."""

# By hand: it is a race, and takes over a minute

from rig_log import *

c = small_cluster()
store, urls = c.url("store0"), [c.url("query0"), c.url("ingest0")]
chain = Chain(c.url("ingest0"), "t", partitions=4).grow(3)
c.stop("ingest0")
lose(store, stored_slots(store)[-1])
c.start("ingest0")
c.faults(profile="s3")
assert CONTROL or is_corrupt(final(urls[0], "POST", "/v1/trees/t/close"))


def send(url):
    while True:
        call(url, "POST", "/v1/trees/t/nodes", {"nodes": [node(chain.first + 3, chain.first)]})
        time.sleep(0.1)


for url in 2 * urls:
    threading.Thread(target=send, args=[url], daemon=True).start()
code, said = recover(store)
verdict(code != 0, f"`recover` exits with {code}: {said.splitlines()[0]}")

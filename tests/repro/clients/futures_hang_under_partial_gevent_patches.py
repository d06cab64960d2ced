"""A program patches its sockets with gevent but keeps real threads, as with `patch_all(thread=False)`, and then imports the client. It waits for a
future with `concurrent.futures.wait` or `await`, or for a hand-over in a queue as in the guide. The node is saved, but the wait never ends.
Each of these programs ends with the client of 0.8.0.

Promise: P4, P6 and P11 (simulators.md: the client works under gevent, and a callback hands a node over through a queue).
Cause: python/src/rootline/durable.py, `_lend_to_greenlet`. Once `socket` is patched, futures are completed and callbacks run only by the main
thread's hub. The thread takes over if `greenlets.is_stalled`, which knows only the client's own waits.
Expected: each program ends with status 0.
--control: no patches.
"""

from rig_clients import *

c, url = small_cluster()
program = """
    import sys
    if "--control" not in sys.argv:
        from gevent import monkey
        monkey.{patch}
    import asyncio, concurrent.futures, queue, rootline

    async def main():
        await saved

    with rootline.Client(sys.argv[1]).create_tree("t").writer(linger=0.5) as w:
        saved, handed_over = w.durable(w.append(None)), queue.Queue()
        {wait}
"""
cases = [
    ("patch_all(thread=False)", "concurrent.futures.wait([saved])"),
    ("patch_socket()", "asyncio.run(main())"),
    ("patch_socket()", "saved.add_done_callback(handed_over.put), handed_over.get()"),
]


def fails(case):
    ended = python(c, program.format(patch=case[0], wait=case[1]), url, *sys.argv[1:], timeout=20)
    print(case, ended)
    assert not ended.status
    return ended.status is None


with ThreadPoolExecutor() as pool:
    hung = sum(pool.map(fails, cases))
verdict(hung, f"{hung} of 3 programs still wait after 20 s, with {count_of(url, 't')} of their 3 nodes saved")

"""Two query nodes stand behind a balancer that gives them connections in turn, and one is frozen. The command line asks a question.

It is silent for 150 s, and then exits with 75. So does 0.5.0.

Promise: F1 (a node that does not answer is left for another).
Cause: crates/client/src/transport/node.rs probes on a connection of its own, which reaches the sound node. So the question waits out
`query_timeout` at the frozen one, and by then the deadline is over.
Expected: the answer within a minute.
--control: the command is given both nodes' own addresses.
"""

import contextlib
import itertools
import socket

from rig import *

c = Cluster("--ingest", "1", "--query", "2", "--compact", "1", *INSTANT, "--memory", "1GiB")
urls = [c.url("query0"), c.url("query1")]
must(urls[1], "PUT", "/v1/trees/t")
balancer = socket.create_server(("127.0.0.1", 0))


def pass_on(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)


def balance():
    for url in itertools.cycle(urls):
        ends = balancer.accept()[0], socket.create_connection(("127.0.0.1", int(url.rpartition(":")[2])))
        for way in (ends, ends[::-1]):
            threading.Thread(target=pass_on, args=way, daemon=True).start()


threading.Thread(target=balance, daemon=True).start()
given = ",".join(urls) if "--control" in sys.argv else f"http://127.0.0.1:{balancer.getsockname()[1]}"
c.signal("query0", signal.SIGSTOP)
try:
    subprocess.run([BIN, "counts", "t", "--url", given], env=KEYS, timeout=65, check=True)
except subprocess.TimeoutExpired:
    verdict(True, "no answer, though one node of two is sound")
verdict(False, "")

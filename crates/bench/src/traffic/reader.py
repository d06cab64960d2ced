"""Reads paths for `rootline bench --python`, on a thread for each connection of the benchmark.

    benchmark: the arguments of `Tree.path`
    reader:    the path's summary, which stops the clock, and then a number for each of its record batches
    benchmark: the numbers that it does not know
    reader:    for each, its length and its Arrow message

Tables that share a trunk share its batches' memory, so each of those is sent and checked only once.
"""

import itertools
import json
import os
import socketserver
import sys
import threading
import warnings
from collections import OrderedDict
from dataclasses import asdict
from typing import Any

import pyarrow as pa
import rootline

KEPT_BYTES = 256 << 20


class Numbers:
    """Names a batch by where it lies in memory, and keeps it there for as long as it has that name."""

    def __init__(self) -> None:
        self._kept: OrderedDict[tuple[int, ...], tuple[int, pa.RecordBatch]] = OrderedDict()
        self._kept_bytes, self._next, self._lock = 0, itertools.count(), threading.Lock()

    def of(self, batch: pa.RecordBatch) -> int:
        starts = [(column.offset, *(b.address for b in column.buffers() if b)) for column in batch.columns]
        place = (len(batch), *itertools.chain(*starts))
        with self._lock:
            if place not in self._kept:
                self._kept[place] = next(self._next), batch
                self._kept_bytes += batch.get_total_buffer_size()
            self._kept.move_to_end(place)
            number = self._kept[place][0]
            while self._kept_bytes > KEPT_BYTES:
                self._kept_bytes -= self._kept.popitem(last=False)[1][1].get_total_buffer_size()
        return number


class Querier(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        for question in self.rfile:
            path = (new_tree() if cache == "disk" else tree).path(**json.loads(question))
            self.send(asdict(rootline.summary(path)))
            batches = {numbers.of(batch): batch for batch in path.to_batches() if len(batch)}
            self.send(list(batches))
            for number in json.loads(self.rfile.readline()):
                message = batches[number].serialize()
                self.send(message.size)
                self.wfile.write(message)
            del path, batches

    def send(self, value: object) -> None:
        self.wfile.write(f"{json.dumps(value)}\n".encode())


class Server(socketserver.ThreadingUnixStreamServer):
    request_queue_size = 4096


def new_tree() -> rootline.Tree:
    no_cache: dict[str, Any] = {"cache_bytes": 0} if cache == "off" else {}
    return rootline.Client(urls, caller=f"python-{os.getpid()}", retry_for=300, **no_cache).tree(name)


warnings.simplefilter("ignore", rootline.UnknownKindWarning)
address, urls, name, cache = sys.argv[1:]
tree, numbers = new_tree(), Numbers()
threading.Thread(target=Server(address, Querier).serve_forever, daemon=True).start()
print("ready", flush=True)
sys.stdin.read()  # It ends with the benchmark.
os._exit(0)

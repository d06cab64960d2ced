"""What a writer holds, and the threads that make it durable.

    add -> [ open batch ] -> sender threads -> [ batches in flight ] -> durable, in id order -> futures

A sender takes the open batch once it is due and the window has room, encodes it once, and sends those same
nodes until they are acknowledged or refused for good. While the window is full the open batch grows to its
limit, and then `add` blocks: that bounds memory. Futures are completed by a thread of their own, so that a
callback may take its time, and may append.

The threads do not refer to the `Writer`, so that one can be collected while they finish its work.
"""

import heapq
import itertools
import math
import os
import threading
import time
import traceback
from collections import deque
from collections.abc import Callable

from rootline import exits, limits
from rootline.batch import Batch, EncodedBatch, EventFields
from rootline.durable import Durable
from rootline.errors import (
    BadRequest,
    CallbackFailed,
    Overloaded,
    RetryableError,
    SequenceGap,
    TooLarge,
    Unavailable,
)
from rootline.keys import RecentKeys
from rootline.streams import Stream


class Outbox:
    def __init__(self, stream: Stream, batch_bytes: int, in_flight: int, linger: float) -> None:
        self._stream, self._pid = stream, os.getpid()
        self._batch_bytes, self._in_flight, self._linger = batch_bytes, in_flight, linger
        self.first_id = self.durable_until = stream.first_id
        self.failure: BaseException | None = None

        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._open = Batch(self.first_id)
        self._due_at = 0.0
        self._keys = RecentKeys()
        #: The end ids of the batches in flight, oldest first, and those among them that are acknowledged.
        self._window: deque[int] = deque()
        self._acknowledged: set[int] = set()
        #: The smallest body that was refused for its size.
        self._refused_bytes = math.inf
        #: The first ids of the batches that an overloaded node has refused. Later ones would only be refused
        #: too, so they wait.
        self._turned_away: set[int] = set()
        self._last_setback: RetryableError | None = None
        #: A heap by node, and then by order of asking.
        self._futures: list[tuple[int, int, Durable]] = []
        self._asked = itertools.count()
        self._notifier: threading.Thread | None = None
        self._is_notifying = False
        #: The first that a callback raised, until `close` raises it or it is reported.
        self._callback_error: BaseException | None = None
        self._closing = self._stopped = self._abandoned = False
        #: A call has raised the failure, or it is printed.
        self._is_told = False
        for _ in range(in_flight):
            threading.Thread(target=self._send_batches, name="rootline-writer", daemon=True).start()
        exits.watch(self._save_at_exit)

    def add(self, parent: int | None, key: str | None, events: EventFields, size: int) -> int:
        self._check_process()
        with self._lock:
            if not self._has_room(size):
                self._wait(lambda: self._is_closed() or self._has_room(size), None)
            if self.failure or (self._closing and self._is_closed()):
                raise self._tell_failure() or BadRequest("the writer is closed")
            batch = self._open
            node, stream_end = batch.end_id, self.first_id + limits.STREAM_IDS
            if node == stream_end:
                raise TooLarge("the stream has no ids left; open a new writer")
            if parent is not None and node <= parent < stream_end:
                raise BadRequest(f"the parent {parent} has not been appended yet")
            if not batch.size:
                self._due_at = time.monotonic() + self._linger
                self._changed.notify_all()
            batch.add(parent, key, events, size)
            if key is not None:
                self._keys.add(key, node)
            if exits.is_ending:  # The last saving may be over.
                self.wait_durable(node)
            return node

    def recent_node(self, key: str) -> int | None:
        """The one recent node with this key. After `None`, the cluster has all that were added with it."""
        self._check_process()
        with self._lock:
            node, needed = self._keys.look_up(key)
            if needed is not None:
                self.wait_durable(needed)
            return node

    def wait_durable(self, node: int | None = None, timeout: float | None = None) -> None:
        self._check_process()
        with self._lock:
            end = self._end_of(node)
            self._wait(lambda: self.durable_until >= end, timeout, hurry_until=end)

    def durable(self, node: int) -> Durable:
        self._check_process()
        with self._lock:
            end = self._end_of(node)
            future = Durable(lambda: self._hurry(end), self._callback_failed)
            if self.durable_until >= end:
                future.set_result(node)
            elif self.failure or self._stopped:
                future.set_exception(self._cause())
            else:
                if not self._notifier:
                    notifier = threading.Thread(target=self._notify, name="rootline-futures", daemon=True)
                    notifier.start()
                    self._notifier = notifier
                heapq.heappush(self._futures, (node, next(self._asked), future))
            return future

    def close(self, *, waits: bool) -> None:
        self._check_process()
        with self._lock:
            try:
                if waits and not self._stopped:
                    self._closing = True
                    self._drain(None)
                    if self._callback_error and not self._is_in_callback():
                        error, self._callback_error = self._callback_error, None
                        raise CallbackFailed(f"a callback raised {error!r}") from error
            finally:
                self._stop()

    def abandon(self) -> None:
        """The writer is collected. This may run on any thread at any point, so it does not wait."""
        if os.getpid() == self._pid:
            with self._lock:
                self._abandoned = True
                self._hurry()
                self._stop_if_abandoned()

    def _drain(self, callbacks_timeout: float | None) -> None:
        """Waits for every node, for the callbacks, and for the nodes that those append."""
        while True:
            self.wait_durable()
            if not self._is_in_callback():
                self._changed.wait_for(
                    lambda: not (self._is_notifying or self._has_due_future()), callbacks_timeout
                )
            if self.durable_until == self._open.end_id:
                return

    def _is_closed(self) -> bool:
        return self._stopped or (self._closing and not self._is_in_callback())

    def _is_in_callback(self) -> bool:
        return threading.current_thread() is self._notifier

    def _save_at_exit(self) -> None:
        with self._lock:
            try:
                self._drain(self._stream.transport.retry_for)
            except Exception as error:
                self._report_loss(error)
            self._report_callback_error()

    def _callback_failed(self, error: BaseException) -> None:
        # At once, since someone may wait for ever for the node that the callback was to hand over.
        traceback.print_exception(error)
        with self._lock:
            self._callback_error = self._callback_error or error
            if self._stopped or exits.is_ending:
                self._report_callback_error()

    def _report_callback_error(self) -> None:
        if error := self._callback_error:
            self._callback_error = None
            exits.report_loss(f"a callback of a writer of {self._stream.tree} raised {error!r}")

    def _stop_if_abandoned(self) -> None:
        if not self._abandoned or self._stopped:
            return
        if self.failure:
            self._report_loss(self.failure)
        has_callbacks = self._futures or self._is_notifying
        if self.failure or (self.durable_until == self._open.end_id and not has_callbacks):
            self._stop()

    def _report_loss(self, cause: BaseException) -> None:
        if not self._is_told and (count := self._open.end_id - self.durable_until):
            exits.report_loss(
                f"a writer of {self._stream.tree} was not closed, and {count:,} of its nodes "
                f"from id {self.durable_until} on may not be saved: {cause}"
            )
            self._is_told = True

    def _stop(self) -> None:
        with self._lock:
            self._closing = self._stopped = True
            self._report_callback_error()
            self._changed.notify_all()
        exits.unwatch(self._save_at_exit)

    def _tell_failure(self) -> BaseException | None:
        # What is raised in a callback, or while the process ends, cannot reach the exit status.
        if self.failure and not (exits.is_ending or self._is_in_callback()):
            self._is_told = True
        return self.failure

    def _cause(self) -> BaseException:
        return self.failure or BadRequest("the writer was closed before this was saved")

    def _check_process(self) -> None:
        if os.getpid() != self._pid:
            raise BadRequest("a writer does not survive a fork; open one in each process")

    def _end_of(self, node: int | None) -> int:
        if node is not None and not self.first_id <= node < self._open.end_id:
            raise BadRequest(f"the node {node} was not appended by this writer")
        return self._open.end_id if node is None else node + 1

    def _has_room(self, size: int) -> bool:
        nodes = self._open.end_id - self._open.first_id
        return nodes == 0 or (nodes < limits.BATCH_NODES and self._open.size + size <= self._batch_bytes)

    def _hurry(self, end: float = math.inf) -> None:
        """The open batch is sent without lingering if it starts before `end`."""
        self._check_process()
        with self._lock:
            if self._due_at and self._open.first_id < end:
                self._due_at = 0.0
                self._changed.notify_all()

    def _wait(self, done: Callable[[], bool], timeout: float | None, hurry_until: float = math.inf) -> None:
        """With the lock held."""
        timeout = self._stream.transport.retry_for if timeout is None else timeout
        progress, deadline = self.durable_until, time.monotonic() + timeout
        while not done():
            if self._tell_failure() or self._stopped:
                raise self._cause()
            self._hurry(hurry_until)
            if progress != self.durable_until:
                progress, deadline = self.durable_until, time.monotonic() + timeout
            if (left := deadline - time.monotonic()) <= 0:
                setback = self._last_setback or Unavailable("no reply yet")
                raise type(setback)(f"no node was saved for {timeout:g} s: {setback}") from setback
            self._changed.wait(min(left, threading.TIMEOUT_MAX))

    def _send_batches(self) -> None:
        try:
            while batch := self._take_due_batch():
                encoded = batch.encode()
                del batch  # Python's objects are several times the size of the encoded bytes.
                self._send(encoded)
                self._acknowledge(encoded.ids.stop)
                del encoded
        except BaseException as error:
            with self._lock:
                if not isinstance(error, RetryableError):  # Those only escape once the writer has ended.
                    self.failure = self.failure or error
                self._stop_if_abandoned()
                self._changed.notify_all()

    def _take_due_batch(self) -> Batch | None:
        with self._lock:
            while not (self._stopped or self.failure):
                if not self._open.size or len(self._window) == self._in_flight:
                    self._changed.wait()
                elif (left := self._due_at - time.monotonic()) > 0:
                    self._changed.wait(left)
                else:
                    batch, self._open = self._open, Batch(self._open.end_id)
                    self._window.append(batch.end_id)
                    self._changed.notify_all()
                    return batch
            return None

    def _send(self, batch: EncodedBatch) -> None:
        """A batch that a proxy finds too large goes in halves, and later ones stay well below its size."""
        can_be_cut = len(batch.ids) > 1
        if not can_be_cut or len(batch.body) < self._refused_bytes:
            try:
                return self._stream.append(batch, lambda error: self._try_again(batch.ids.start, error))
            except TooLarge:
                if not can_be_cut:
                    raise
            finally:
                with self._lock:
                    self._turned_away.discard(batch.ids.start)
                    self._changed.notify_all()
            with self._lock:
                self._refused_bytes = min(self._refused_bytes, len(batch.body))
                self._batch_bytes = min(self._batch_bytes, len(batch.body) // 2)
        for half in batch.halves():
            self._send(half)
        return None

    def _try_again(self, first_id: int, error: RetryableError) -> bool:
        if not isinstance(error, SequenceGap):  # A gap is only the echo of an earlier batch's trouble.
            self._last_setback = error
        with self._lock:
            if isinstance(error, Overloaded):
                self._turned_away.add(first_id)
            while min(self._turned_away, default=first_id) < first_id and not (self._stopped or self.failure):
                self._turned_away.discard(first_id)
                self._changed.wait()
            return not (self._stopped or self.failure)

    def _acknowledge(self, end: int) -> None:
        with self._lock:
            self._acknowledged.add(end)
            while self._window and self._window[0] in self._acknowledged:
                self.durable_until = self._window.popleft()
                self._acknowledged.remove(self.durable_until)
                self._last_setback = None
            self._stop_if_abandoned()
            self._changed.notify_all()

    def _has_due_future(self) -> bool:
        has_ended = self.failure is not None or self._stopped
        return bool(self._futures) and (has_ended or self._futures[0][0] < self.durable_until)

    def _notify(self) -> None:
        while due := self._take_due_futures():
            for node, _, future in due:
                if not future.set_running_or_notify_cancel():
                    continue
                if node < self.durable_until:
                    future.set_result(node)
                else:
                    future.set_exception(self._cause())

    def _take_due_futures(self) -> list[tuple[int, int, Durable]]:
        with self._lock:
            self._is_notifying = False
            self._stop_if_abandoned()
            self._changed.notify_all()
            self._changed.wait_for(lambda: self._has_due_future() or self.failure or self._stopped)
            due = []
            while self._has_due_future():
                due.append(heapq.heappop(self._futures))
            self._is_notifying = bool(due)
            return due

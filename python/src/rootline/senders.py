"""The threads that make a writer's batches durable.

    [ open batch ] -> a sender cuts it when due -> [ window of batches in flight ] -> durable, in id order

A sender encodes its batch once, and sends those same nodes until they are acknowledged or refused for good.
Only senders take the locks here. Callers only read or set single fields.
"""

import math
from collections import deque
from functools import partial

from rootline import standstill
from rootline.batch import Batch, EncodedBatch, Tail
from rootline.bell import Bell
from rootline.errors import Overloaded, RetryableError, SequenceGap, TooLarge, Unavailable
from rootline.host import Thread, thread, time
from rootline.notes import UnsavedNotes
from rootline.streams import Stream

#: A batch that took longer may have filled the link, so no more are let in beside it.
BRISK_S = 10.0


def _is_before(deadline: float, _: RetryableError) -> bool:
    return time.monotonic() < deadline


class Senders:
    def __init__(self, stream: Stream, batch_bytes: int, in_flight: int, linger: float) -> None:
        self._stream, self._in_flight, self._linger = stream, in_flight, linger
        self.batch_bytes = batch_bytes
        #: Rings for every change of the writer's state.
        self.bell = Bell()
        #: The first batch that no sender has taken.
        self.unsent = Batch(stream.first_id)
        #: The first ids of batches that someone waits for, so that they do not linger.
        self._hurried: set[int] = set()
        self.durable_until = stream.first_id
        self.failure: BaseException | None = None
        self.last_setback: RetryableError | None = None
        self.is_stopped = False
        #: Why `close` has timed out. Sending goes on, but no future waits for it.
        self.given_up: RetryableError | None = None
        self.notes = UnsavedNotes()
        #: When the first node of the open batch came.
        self.opened_at = 0.0

        self._taking, self._recording = thread.allocate_lock(), thread.allocate_lock()
        #: The end ids of the batches in flight, oldest first, and those among them that are acknowledged.
        self._window: deque[int] = deque()
        self._acknowledged: set[int] = set()
        #: How many of the oldest may be on their way. After a setback, later ones would only fail too, or
        #: take the link from the one that all wait for.
        self._sendable = in_flight
        #: The smallest body that was refused for its size.
        self._refused_bytes = math.inf
        self.threads = [Thread(self._send_batches, "rootline-writer") for _ in range(in_flight)]

    def has_ended(self) -> bool:
        return self.is_stopped or self.failure is not None

    def tail(self) -> Tail:
        while not (tail := self.unsent.tail()):
            pass  # A sender has just taken that batch.
        return tail

    def end_of_stream(self) -> int:
        """The id that the next node gets."""
        batch, slot, _ = self.tail()
        return batch.first_id + slot

    def hurry(self, end: int) -> None:
        """The nodes before `end` are sent without lingering."""
        if (first_id := self.tail()[0].first_id) < end and first_id not in self._hurried:
            self._hurried.add(first_id)
            self.bell.ring()

    def send_without_threads(self, timeout: float) -> None:
        """For destructors that run while Python shuts down. No other thread runs again, or frees a lock."""
        if self._window:
            raise Unavailable("Python is shutting down, and an earlier batch is not saved")
        while self.end_of_stream() > self.durable_until:
            batch, deadline = self._take().encode(), time.monotonic() + timeout
            self._stream.append(batch, partial(_is_before, deadline))
            self.notes.withdraw_before(batch.ids.stop)
            self.durable_until = self._window.popleft()

    def _send_batches(self) -> None:
        try:
            while batch := self._take_due_batch():
                encoded = batch.encode()
                del batch  # Python's objects are several times the size of the encoded bytes.
                self._send(encoded, encoded.ids.stop)
                self._acknowledge(encoded.ids.stop)
                del encoded
        except BaseException as error:
            if not isinstance(error, RetryableError):  # Those only escape once the writer has ended.
                self.failure = self.failure or error
            self.bell.ring()

    def _take_due_batch(self) -> Batch | None:
        standstill.rest(self._taking.acquire)
        try:
            batch = self.unsent

            def can_go() -> bool:
                return self.end_of_stream() > batch.first_id and len(self._window) < self._in_flight

            def is_urgent() -> bool:
                return batch.first_id in self._hurried or self.tail()[0] is not batch

            self.bell.wait_for(lambda: self.has_ended() or can_go())
            lingering = self.opened_at + self._linger - time.monotonic()
            self.bell.wait_for(lambda: self.has_ended() or is_urgent(), lingering)
            if self.has_ended():
                return None
            return self._take()
        finally:
            self._taking.release()

    def _take(self) -> Batch:
        batch = self.unsent
        batch.cut()
        self.unsent = batch.following()
        batch.unlink()
        self._hurried.discard(batch.first_id)
        self._window.append(self.unsent.first_id)
        self.bell.ring()
        return batch

    def _send(self, batch: EncodedBatch, end: int) -> None:
        """A batch that a proxy finds too large goes in halves, and later ones stay well below its size."""

        def wait_for_turn() -> float:
            self.bell.wait_for(lambda: self.has_ended() or self._window.index(end) < self._sendable)
            return time.monotonic()

        # An overloaded node refuses a batch at once, so a first try costs the others nothing.
        sent_at = time.monotonic() if isinstance(self.last_setback, Overloaded) else wait_for_turn()

        def try_again(error: RetryableError) -> bool:
            nonlocal sent_at
            if not isinstance(error, SequenceGap):  # A gap is only the echo of an earlier batch's trouble.
                self.last_setback, self._sendable = error, 1
            elif error.next_id is not None and error.next_id < self.durable_until:
                self._stream.fail_if_lost(error.next_id)
            sent_at = wait_for_turn()
            return not self.has_ended()

        if self.has_ended():
            raise Unavailable("the writer has ended")
        can_be_cut = len(batch.ids) > 1
        if not can_be_cut or len(batch.body) < self._refused_bytes:
            try:
                self._stream.append(batch, try_again)
                if time.monotonic() - sent_at < BRISK_S:
                    self._sendable += 1
                return
            except TooLarge:
                if not can_be_cut:
                    raise
            with self._recording:
                self._refused_bytes = min(self._refused_bytes, len(batch.body))
                self.batch_bytes = min(self.batch_bytes, len(batch.body) // 2)
        for half in batch.halves():
            self._send(half, end)

    def _acknowledge(self, end: int) -> None:
        with self._recording:
            self._acknowledged.add(end)
            while self._window and self._window[0] in self._acknowledged:
                self.notes.withdraw_before(self._window[0])
                self.durable_until = self._window.popleft()
                self._acknowledged.remove(self.durable_until)
                self.last_setback = None
        self.bell.ring()

"""What a writer's callers do: add nodes, wait for them, and close.

A signal handler or a destructor can run between any two bytecodes of a caller, and there use the writer or
raise. So callers hold no lock, and each of their changes is a single step:

- A node gets its id by filling a batch's first free slot.
- Closing puts the stream's end into that slot, and only once every node before it is saved.
- Until then the writer stays with `exits`, whatever became of a call to `close`. Nothing shows whether anyone
  saw a raised error, so only `abandon` or a seal excuses unsaved nodes.

While the window is full the open batch grows to its limit, and then `add` blocks: that bounds memory. The
threads do not refer to the `Writer`, so that one can be collected while they finish its work.
"""

import math
import sys
import traceback
from collections.abc import Callable

from rootline import exits, greenlets, limits, standstill
from rootline.batch import Batch, EventFields
from rootline.durable import Agenda, Durable
from rootline.errors import BadRequest, CallbackFailed, Conflict, RetryableError, TooLarge, Unavailable, fresh
from rootline.host import Thread, current_thread, os, time
from rootline.keys import RecentKeys
from rootline.senders import Senders
from rootline.streams import Stream

#: Limited, since an interrupt inside `concurrent.futures.wait` can leave a future's lock held.
COMPLETION_WAIT_S = 1.0

#: This process's writers whose threads run, or whose loss a seal may still excuse.
_open: set["Outbox"] = set()


def note_sealed(tree: str, first_id: int) -> None:
    for outbox in _open.copy():
        outbox.note_sealed(tree, first_id)


class Outbox:
    def __init__(self, stream: Stream, batch_bytes: int, in_flight: int, linger: float) -> None:
        self._stream, self._pid = stream, os.getpid()
        self.first_id = stream.first_id
        self._senders = Senders(stream, batch_bytes, in_flight, linger)
        self._keys = RecentKeys()
        #: Two threads, so that a callback may take its time, append, and wait for another future.
        self.completions = Agenda(self._senders, "rootline-futures")
        self.callbacks = Agenda(self._senders, exits.CALLBACK_THREAD)
        self._keeper = Thread(self._finish_if_collected, "rootline-keeper")
        #: The first that a callback raised, until it is reported or excused.
        self._callback_error: BaseException | None = None
        #: `close` raises it only once.
        self._raised_callback_error: BaseException | None = None
        #: By node, what callbacks raised since `close` had given it up. It counts once a later `close` or
        #: `wait_durable` says that the node is saved after all, as they have for those before `_confirmed`.
        self._missed_hand_overs: dict[int, BaseException] = {}
        self._confirmed: float = 0
        self._is_closing = self._is_collected = self._is_abandoned = self._is_sealed = False
        #: The loss of nodes, or a callback that does not return, is printed.
        self._is_reported = self._is_stuck = False
        #: The writer is collected and its threads have ended, with nodes unsaved.
        self._is_kept_for_its_loss = False

    @property
    def durable_until(self) -> int:
        return self._senders.durable_until

    @property
    def _callback_wait_s(self) -> float:
        return max(self._stream.transport.retry_for, 1)

    def start(self) -> None:
        if sys.is_finalizing():  # No thread starts any more, and `add` sends each node itself.
            return
        _open.add(self)
        for thread in (self.callbacks.thread, self._keeper, self.completions.thread, *self._senders.threads):
            thread.start()
        self._senders.notes.are_needed = not exits.watch(self._save_at_exit)

    def add(self, parent: int | None, key: str | None, events: EventFields, size: int) -> int:
        self._check_process()
        if exits.is_ending():
            greenlets.halt_main(may_unwind=True)
            exits.refuse_late_callback(self._callback_wait_s)
        senders, stream_end = self._senders, self.first_id + limits.STREAM_IDS
        # Such a parent may itself wait for a node of the open batch, which could then never be saved.
        may_wait = (
            self._stream.waits_for_parents and parent is not None and not self.first_id <= parent < stream_end
        )
        if may_wait and parent is not None:
            for other in _open.copy():
                other._hurry_parent(parent)
        while True:
            batch, slot, used = senders.tail()
            node = batch.first_id + slot
            if senders.failure or self._is_excused() or batch.ends_stream:
                raise self._why_ended()
            if self._is_closing and not self.is_in_callback():
                raise self._why_ended()
            if node == stream_end:
                raise TooLarge("the stream has no ids left; open a new writer")
            if parent is not None and node <= parent < stream_end:
                raise BadRequest(f"the parent {parent} has not been appended yet")
            if not slot:
                senders.opened_at = time.monotonic()
            elif may_wait or slot == limits.BATCH_NODES or used + size > senders.batch_bytes:
                self._make_room(batch, node)
                continue
            content = (used + size, parent, key, *events)
            note = None if slot else senders.notes.leave(node)
            if batch.put(slot, content) if key is None else self._put_with_key(batch, slot, content, key):
                break
            senders.notes.withdraw(note)
        if not slot:
            senders.bell.ring()
        if exits.is_ending() and not self._is_on_sender():
            exits.count_callback_step()
            if not exits.will_save_again():
                self._save_late(node)
        return node

    def recent_node(self, key: str) -> int | None:
        """The one recent node with this key. After `None`, the cluster has all that were added with it."""
        self._check_process()
        match self._keys.look_up(key):
            case [int(node)]:
                return node
            case []:
                if self._keys.forgotten_until is not None:
                    self.wait_durable(self._keys.forgotten_until)
            case _:
                self.wait_durable()
        return None

    def wait_durable(self, node: int | None = None, timeout: float | None = None) -> None:
        self._wait_until(end := self._end_of(node), timeout)
        self._confirmed = max(self._confirmed, end)

    def durable(self, node: int) -> Durable:
        self._end_of(node)
        return Durable(self, node)

    def close(self) -> None:
        self._check_process()
        if self._is_abandoned:
            return
        self._is_closing = True
        try:
            self._finish(None)
        except RetryableError as error:
            self._senders.given_up = fresh(error)
            self._senders.bell.ring()
            raise
        if self.is_in_callback():
            return
        self.wait_for(self.completions.is_idle, COMPLETION_WAIT_S)
        if not (failed := self._failed_callback()):
            exits.unwatch(self._save_at_exit)
        elif failed is not self._raised_callback_error:
            self._raised_callback_error = failed
            if exits.is_ending():
                self._report_callback_error()
            raise CallbackFailed(f"a callback raised {failed!r}") from failed

    def abandon(self) -> None:
        self._check_process()
        self._is_abandoned = self._senders.is_stopped = True
        self._missed_hand_overs.clear()
        self._callback_error = None
        self._senders.notes.withdraw_before(math.inf)
        self._senders.bell.ring()

    def note_sealed(self, tree: str, first_id: int) -> None:
        """The senders go on, so that the futures of the nodes that were saved in time still say so."""
        if (tree, first_id) == (self._stream.tree, self.first_id) and not self.is_inherited():
            self._is_sealed = True
            self._senders.notes.withdraw_before(math.inf)
            if self._is_kept_for_its_loss:
                self._leave()

    def note_collected(self) -> None:
        """This may run on any thread at any point, so it does not wait."""
        self._is_collected = True
        if not self.is_inherited():
            self._senders.bell.ring()

    def hurry(self, end: int) -> None:
        self._check_process()
        self._senders.hurry(end)

    def wait_for(self, is_met: Callable[[], object], timeout: float) -> bool:
        if self._is_on_sender() and not is_met():
            raise Unavailable("a destructor that runs on a writer's own thread cannot wait for that writer")
        return self._senders.bell.wait_for(is_met, timeout)

    def why_unsaved(self, node: int) -> BaseException | None:
        if node < self.durable_until:
            return None
        cause = self._senders.failure or self._senders.given_up
        return fresh(cause) if cause else BadRequest("the writer was given up before this was saved")

    def is_inherited(self) -> bool:
        """Whether this is a child that was forked after the writer was opened."""
        return os.getpid() != self._pid

    def is_in_callback(self) -> bool:
        return current_thread() is self.callbacks.thread

    def callback_failed(self, node: int, error: BaseException, *, is_echo: bool) -> None:
        if isinstance(error, exits.Stopped) or self.is_inherited():
            return
        if is_echo:  # Of its future's error. That the node is not saved is for the writer to tell.
            if isinstance(error, RetryableError):
                self._missed_hand_overs[node] = fresh(error)
            return
        self._callback_error = self._callback_error or error
        # At once, since someone may wait for ever for the node that the callback was to hand over.
        traceback.print_exception(error)
        if self._senders.is_stopped or exits.is_ending():
            self._report_callback_error()

    def _put_with_key(self, batch: Batch, slot: int, content: tuple[object, ...], key: str) -> bool:
        attempt = object()
        self._keys.unsure[attempt] = key
        if is_put := batch.put(slot, content):
            self._keys.add(key, batch.first_id + slot)
        del self._keys.unsure[attempt]
        return is_put

    def _hurry_parent(self, node: int) -> None:
        """Another writer's node will wait for it on the server."""
        if not self.is_inherited() and self.durable_until <= node < self._senders.end_of_stream():
            self._senders.hurry(node + 1)

    def _make_room(self, full: Batch, end: int) -> None:
        if self._is_on_sender():
            full.cut()
        else:
            self._wait(lambda: self._senders.unsent.first_id > full.first_id, end, None)

    def _finish(self, timeout: float | None) -> None:
        """Waits for every node, for the callbacks and the nodes that those append, and ends the stream."""
        while True:
            batch, slot, _ = self._senders.tail()
            end = batch.first_id + slot
            self._wait_until(end, timeout)
            if not self.is_in_callback():
                self._wait_for_callbacks_or_more_than(end)
            if batch.ends_stream or batch.put(slot, Batch(end, ends_stream=True)):
                break
        self._confirmed = math.inf
        self._senders.is_stopped = True
        self._senders.bell.ring()

    def _wait_for_callbacks_or_more_than(self, end: int) -> None:
        """A callback may wait for a node that it has appended, and only a wait for nodes times out."""
        if self.callbacks.is_suspended():
            raise Unavailable("a callback is under way, and cannot go on while gevent's hub is held up")
        self.wait_for(lambda: self.callbacks.is_idle() or self._senders.end_of_stream() > end, math.inf)

    def _finish_if_collected(self) -> None:
        senders = self._senders
        self.wait_for(lambda: self._is_collected or senders.is_stopped, math.inf)
        try:
            self._finish(math.inf)
        except Exception as error:
            if loss := self._loss(error):
                exits.print_loss(loss)
        senders.is_stopped = True
        senders.bell.ring()
        standstill.rest(self.callbacks.thread.join)
        # The caller may yet excuse the error.
        self.wait_for(
            lambda: self._is_collected or not (self._callback_error or self._missed_hand_overs), math.inf
        )
        self._report_callback_error()
        self._is_kept_for_its_loss = self.durable_until < senders.end_of_stream()
        if self._is_excused() or not self._is_kept_for_its_loss:
            self._leave()

    def _leave(self) -> None:
        _open.discard(self)
        exits.unwatch(self._save_at_exit)

    def _save_at_exit(self) -> None:
        """Later nodes are not waited for: from now on `add` does that, or `exits` calls this again."""
        try:
            if not (self._is_excused() or self._is_reported):
                self.wait_durable()
        except Exception as error:
            self._report_loss(error)
        while not (self._is_stuck or self.is_in_callback()):
            steps = exits.callback_steps
            if self._wait_for_callbacks_at_exit():
                break
            if steps == exits.callback_steps:
                exits.report_loss(f"a callback of a writer of {self._stream.tree} has not returned")
                self._is_stuck = True
        self._report_callback_error()

    def _wait_for_callbacks_at_exit(self) -> bool:
        deadline = time.monotonic() + self._callback_wait_s
        if self.callbacks.is_suspended():
            greenlets.turn_hub(lambda: self.callbacks.is_suspended() and time.monotonic() < deadline)
        return self.wait_for(self.callbacks.is_idle, deadline - time.monotonic())

    def _save_late(self, node: int) -> None:
        try:
            self.wait_durable(node)
        except Exception as error:
            self._report_loss(error)
            exits.fail_if_saving_is_over()
            raise

    def _failed_callback(self) -> BaseException | None:
        for node, error in self._missed_hand_overs.copy().items():
            if node < self._confirmed:
                self._callback_error = self._callback_error or error
                self._missed_hand_overs.pop(node, None)
        return self._callback_error

    def _report_callback_error(self) -> None:
        if error := self._failed_callback():
            exits.report_loss(f"a callback of a writer of {self._stream.tree} raised {error!r}")
            self._callback_error = None

    def _report_loss(self, cause: BaseException) -> None:
        if not self._is_reported and (loss := self._loss(cause)):
            exits.report_loss(loss)
            self._is_reported = True

    def _loss(self, cause: BaseException) -> str | None:
        if self._is_excused() or not (count := self._end_of(None) - self.durable_until):
            return None
        return (
            f"a writer of {self._stream.tree} was neither closed nor abandoned, and {count:,} of its nodes "
            f"from id {self.durable_until} on may not be saved: {cause}"
        )

    def _is_excused(self) -> bool:
        return self._is_abandoned or self._is_sealed

    def _why_ended(self) -> BaseException:
        if failure := self._senders.failure:
            return fresh(failure)
        return Conflict("the stream is sealed") if self._is_sealed else BadRequest("the writer is closed")

    def _is_on_sender(self) -> bool:
        """The garbage collector runs destructors on any thread."""
        return current_thread() in self._senders.threads

    def _check_process(self) -> None:
        if self.is_inherited():
            raise BadRequest("a writer does not survive a fork; open one in each process")

    def _end_of(self, node: int | None) -> int:
        self._check_process()
        end = self._senders.end_of_stream()
        if node is not None and not self.first_id <= node < end:
            raise BadRequest(f"the node {node} was not appended by this writer")
        return end if node is None else node + 1

    def _wait_until(self, end: int, timeout: float | None) -> None:
        self._wait(lambda: self.durable_until >= end, end, timeout)

    def _wait(self, is_met: Callable[[], bool], end: int, timeout: float | None) -> None:
        """Hurries the nodes before `end`, and gives up after `timeout` seconds in which none is saved."""
        senders = self._senders
        timeout = self._stream.transport.retry_for if timeout is None else timeout

        def has_changed() -> bool:
            return is_met() or senders.has_ended() or senders.durable_until != progress

        while True:
            progress, has_ended = senders.durable_until, senders.has_ended()
            if is_met():
                return
            if has_ended:
                raise self._why_ended()
            if sys.is_finalizing():
                exits.put_libraries_back()
                senders.send_without_threads(timeout)
            senders.hurry(end)
            if not self.wait_for(has_changed, timeout):
                setback = senders.last_setback or Unavailable("no reply yet")
                raise type(setback)(f"no node was saved for {timeout:g} s: {setback}") from setback

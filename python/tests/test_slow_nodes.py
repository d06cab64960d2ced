"""Which node gets a path."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from proxy import Answer, Call, Proxy

from rootline import in_flight
from rootline.transport import Request, Transport


def test_paths_leave_a_node_only_while_they_pile_up_there(monkeypatch: pytest.MonkeyPatch) -> None:
    # So that the choice does not depend on this machine's speed.
    monkeypatch.setattr(in_flight, "UNKNOWN_TURN_S", 0.0)
    monkeypatch.setattr(in_flight, "KEPT_S", 3600.0)
    arrived, may_answer = threading.Semaphore(0), threading.Event()

    def hold(_: Call) -> Answer:
        arrived.release()
        may_answer.wait(60)
        return Answer(200, {}, b"")

    with Proxy("") as usual, Proxy("") as other, ThreadPoolExecutor(in_flight.CROWD) as threads:
        usual.rule = other.rule = lambda _: Answer(200, {}, b"")
        transport = Transport([usual.url, other.url], {}, None, 0)

        def ask(is_path: bool = True) -> str:
            return transport.call(Request("GET", "/", silence_s=60, is_path=is_path), lambda it: it.url)

        assert ask() == usual.url
        answer, usual.rule = usual.rule, hold
        held = [threads.submit(ask) for _ in range(in_flight.CROWD)]
        assert all(arrived.acquire(timeout=60) for _ in held)
        usual.rule = answer
        chosen = ask(), ask(is_path=False)
        may_answer.set()
        assert chosen == (other.url, usual.url)
        assert {path.result() for path in held} == {ask()} == {usual.url}
        usual.shutdown()
        other.shutdown()

"""Predicts how long a path would take at one node, so that a slow node gets fewer.

A busy node shares its cores among its paths, so each takes about as many turns as there are paths in flight.
The prediction is that number times a turn's usual length. The Rust client has the same rule and numbers.
"""

from collections.abc import Callable
from typing import TypeVar

from rootline.host import time

T = TypeVar("T")

#: With fewer in flight, a path's own size decides its time, and it gains more from its usual node's cache.
CROWD = 4
#: Paths differ much, so a turn is the mean of about so many.
SAMPLES = 32
#: A node that has answered no path for so long is tried again, with this guess.
KEPT_S, UNKNOWN_TURN_S = 10.0, 0.4
#: Another node must promise to be so many times as quick.
LEAST_GAIN = 1.2


class PathsInFlight:
    """It has no lock, which an interrupt could leave held. A race costs only a sample."""

    def __init__(self) -> None:
        self._flights: set[object] = set()
        self._turn_s, self._samples, self._kept_until = 0.0, 0, 0.0

    def run(self, ask: Callable[[], T]) -> T:
        """Refusals and failures are quick however slow the node is, so only answers are timed."""
        flight, began, turns = object(), time.monotonic(), len(self._flights) + 1
        try:
            self._flights.add(flight)
            answer = ask()
        finally:
            self._flights.discard(flight)
        now, samples = time.monotonic(), min(self._samples + 1, SAMPLES) if self._is_known() else 1
        self._turn_s += ((now - began) / turns - self._turn_s) / samples
        self._samples, self._kept_until = samples, now + KEPT_S
        return answer

    def expected_s(self) -> float:
        """Of one more path."""
        return (self._turn_s if self._is_known() else UNKNOWN_TURN_S) * (len(self._flights) + 1)

    def should_yield_to(self, other: "PathsInFlight") -> bool:
        is_known_crowd = len(self._flights) >= CROWD and self._is_known()
        return is_known_crowd and LEAST_GAIN * other.expected_s() < self.expected_s()

    def _is_known(self) -> bool:
        return time.monotonic() < self._kept_until

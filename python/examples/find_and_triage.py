"""Fuzzes a small queue by branching search, records the search in Rootline, and triages the crashes.

Start a cluster with `rootline up --dir data`, then run `python examples/find_and_triage.py [NEW_TREE]`.
"""

import copy
import random
import sys
from dataclasses import dataclass, field

import rootline
from rootline import Event

RUN_STEPS = 40
FAULT_CHANCE = 0.01


@dataclass
class RingBuffer:
    """The system under test. It has two bugs."""

    slots: list[int | None] = field(default_factory=lambda: [None] * 8)
    head: int = 0
    size: int = 0

    def push(self, item: int) -> None:
        self.slots[(self.head + self.size) % len(self.slots)] = item
        self.size += 1

    def pop(self) -> int | None:
        item, self.slots[self.head] = self.slots[self.head], None
        self.head, self.size = (self.head + 1) % len(self.slots), self.size - 1
        return item

    def grow(self) -> None:
        self.slots += [None] * len(self.slots)  # One bug: items that wrapped around are left behind.

    def restart(self) -> None:
        if self.size >= 6:  # The other: a long queue is restored with its last two items swapped.
            a, b = ((self.head + self.size - back) % len(self.slots) for back in (1, 2))
            self.slots[a], self.slots[b] = self.slots[b], self.slots[a]


@dataclass
class State:
    ring: RingBuffer = field(default_factory=RingBuffer)
    expected: list[int] = field(default_factory=list)
    clock: int = 0

    def step(self, rng: random.Random) -> list[Event]:
        """Makes one random move, and reports what happened."""
        self.clock += 1
        ring = self.ring
        if rng.random() < FAULT_CHANCE:
            name, fault = rng.choice([("resize", ring.grow), ("restart", ring.restart)])
            fault()
            return [Event("fault", f"{name} with head={ring.head} size={ring.size}", self.clock)]
        if not self.expected or (ring.size < len(ring.slots) and rng.random() < 0.45):
            ring.push(self.clock)
            self.expected.append(self.clock)
            return [Event("op", f"push {self.clock}", self.clock)]
        item, expected = ring.pop(), self.expected.pop(0)
        events = [Event("op", f"pop {item}, expecting {expected}", self.clock)]
        if item != expected:
            events.append(
                Event("crash", "an item is lost" if item is None else "items are out of order", self.clock)
            )
        return events


class Fuzzer:
    def __init__(self, w: rootline.Writer, seed: int) -> None:
        self.w, self.rng = w, random.Random(seed)
        #: The states at the root and at the ends of the runs that passed.
        self.checkpoints = {w.append(None, key="start"): State()}

    def run_from(self, node: int) -> None:
        """One `append` for each step is all the instrumentation. Every run ends in a crash or a pass."""
        state = copy.deepcopy(self.checkpoints[node])
        for _ in range(RUN_STEPS):
            events = state.step(self.rng)
            node = self.w.append(node, events)
            if events[-1].kind == "crash":
                return
        self.checkpoints[node] = state
        self.w.append(node, [("pass", "passed")])


def explore(tree: rootline.Tree, runs: int, seed: int) -> None:
    with tree.writer() as w:
        fuzzer = Fuzzer(w, seed)
        for _ in range(runs):
            fuzzer.run_from(fuzzer.rng.choice(list(fuzzer.checkpoints)))


def triage(tree: rootline.Tree) -> None:
    found = tree.bugs()
    print(f"{found.total} crashes in {tree.describe().nodes} nodes are {found.total_bugs} bugs.")
    for bug in found.bugs:
        assert bug.shallowest is not None
        print(f"\n{bug.text}: {bug.count} crashes. The shortest has {bug.shallowest_depth} steps, and ends:")
        for event in rootline.events(tree.path(bug.shallowest, last=4), text=True).to_pylist():
            print(f"  {event['depth']:>3}  {event['kind']:<5}  {event['body']}")
        for cause in tree.causes(bug).causes:
            print(f"{cause.crashes} of them come within {cause.within} steps of: {' + '.join(cause.events)}")


if __name__ == "__main__":
    campaign = rootline.Client().create_tree(sys.argv[1] if len(sys.argv) > 1 else "ring-buffer")
    explore(campaign, runs=1500, seed=1)
    triage(campaign)

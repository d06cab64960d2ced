"""Fuzzes a small queue by branching search, records the search in Rootline, and triages the crash it finds.

Start a cluster with `rootline up --dir data`, then run `python examples/find_and_triage.py [TREE]`.
"""

import copy
import random
import sys
from dataclasses import dataclass, field

import rootline
from rootline import Event


@dataclass
class RingBuffer:
    """The system under test."""

    slots: list[int | None] = field(default_factory=lambda: [None] * 4)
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
        self.slots += [None] * len(self.slots)  # The bug: items that wrapped around are left behind.


@dataclass
class State:
    ring: RingBuffer = field(default_factory=RingBuffer)
    expected: list[int] = field(default_factory=list)
    clock: int = 0

    def step(self, rng: random.Random) -> list[Event]:
        """Makes one random move, and reports what happened."""
        self.clock += 1
        ring, events = self.ring, []
        if not self.expected or rng.random() < 0.55:
            if ring.size == len(ring.slots):
                events.append(Event("grow", f"head={ring.head} size={ring.size}", self.clock))
                ring.grow()
            ring.push(self.clock)
            self.expected.append(self.clock)
            return [*events, Event("op", f"push {self.clock}", self.clock)]
        item, expected = ring.pop(), self.expected.pop(0)
        events.append(Event("op", f"pop {item}", self.clock))
        if item != expected:
            events.append(Event("crash", f"popped {item}, expected {expected}", self.clock))
        return events


def explore(tree: rootline.Tree, runs: int, seed: int) -> None:
    """Each run resumes from a saved state. One `append` for each step is all the instrumentation."""
    rng = random.Random(seed)
    with tree.writer() as w:
        checkpoints = [(w.append(None, key="start"), State())]
        for run in range(runs):
            node, state = copy.deepcopy(rng.choice(checkpoints))
            for _ in range(8):
                events = state.step(rng)
                node = w.append(node, events)
                if events[-1].kind == "crash":
                    break
            else:
                checkpoints.append((node, state))
                w.append(node, [("pass", f"run {run}")], key=f"run-{run}")


def triage(tree: rootline.Tree) -> None:
    crashes = tree.search("crash").sort_by("depth")
    crash = crashes.to_pylist()[0]
    print(f"{crashes.num_rows} crashes in {tree.describe().nodes} nodes. The shortest ends like this:")
    for event in rootline.events(tree.path(crash["id"], last=8), text=True).to_pylist():
        print(f"  {event['depth']:>3}  {event['kind']:<5}  {event['body']}")

    def grew_while_wrapped(leaf: int) -> bool:
        grows = rootline.events(tree.path(leaf, kinds="grow", matching_only=True), text=True)
        return any(not event["body"].startswith("head=0 ") for event in grows.to_pylist())

    suspects = sum(grew_while_wrapped(row["id"]) for row in crashes.to_pylist())
    print(f"{suspects} of {crashes.num_rows} crashes follow a grow with the head away from slot 0")

    passed = tree.search("pass", limit=1).to_pylist()[0]
    diff = tree.diff(crash["id"], passed["id"], kinds=["grow", "crash", "pass"])
    assert diff.ancestor is not None
    print(f"The crash parts from {passed['key']} at depth {diff.ancestor.depth}. After that:")
    for name, side in (("crash", diff.a), (passed["key"], diff.b)):
        print(f"  {name} saw", rootline.events(side)["kind"].to_pylist())


if __name__ == "__main__":
    campaign = rootline.Client().create_tree(sys.argv[1] if len(sys.argv) > 1 else "ring-buffer")
    explore(campaign, runs=200, seed=1)
    triage(campaign)

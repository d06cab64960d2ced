#!/usr/bin/env python3
"""Shows that the tests can fail: removes each marked guard from a scratch copy of the engine, and
names a test that notices. Fails if a removal goes unnoticed.

A mark is a comment on the line before the guard. It gives a name, and the edit that removes the guard:

    // guard NAME: drop              drops the next statement
    // guard NAME: if false          replaces the condition of the next `if`
    // guard NAME: add `CODE`        inserts code at the mark
    // guard NAME: `OLD` -> `NEW`    replaces the next OLD

`$` stands for the code that is replaced, as in `if $ && false`. Marks that share a name are applied
together. The simulation must notice, unless a mark names another suite: `// guard NAME (races): ...`.
A long mark goes on in lines that start with `//` and three spaces.

One build serves all guards whose edits lie in functions. Each of the others needs a build of its own.
A removal is tried only with the tests that reach it, until one fails. guards/noticed-by.txt keeps that
test's name, and the next run tries it first."""

import argparse
import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate, pairwise, repeat
from math import inf
from pathlib import Path

from guards.marks import ROOT, Guard, marked_guards
from guards.scratch import BuildError, Scratch, Test
from guards.switches import build_with_switches

NOTICED_BY = ROOT / "scripts/guards/noticed-by.txt"
# A guard that no test notices costs the whole suite. So all guards first get a little CPU time, and then more.
BUDGETS = [-inf, 15, 100, inf]


def words(text: str) -> set[str]:
    return {word[:5] for word in re.findall(r"[a-z]{4,}", text)}


class Trials:
    def __init__(self, scratch: Scratch, guards: dict[str, Guard]) -> None:
        self.scratch, self.guards = scratch, guards
        self.noticed_by = dict(line.split() for line in NOTICED_BY.read_text().splitlines())
        self.noticed: set[str] = set()

    def remove(self, name: str, tests: list[Test]) -> None:
        """The tests are known to pass with every guard in place."""
        for test in tests:
            if failure := self.scratch.run(test, without=name).failure:
                print(f"{name}\n    {test.name}: {failure}", flush=True)
                self.noticed.add(name)
                self.noticed_by[name] = test.name
                return

    def remembered(self, name: str, tests: list[Test]) -> list[Test]:
        last = [test for test in tests if test.name == self.noticed_by.get(name)]
        return [test for test in last if self.scratch.baseline(test).is_usable]

    def likeliest_first(self, name: str, tests: list[Test]) -> list[Test]:
        """Tests that are quick, or are named like the guard and its files, come early."""
        guard = self.guards[name]
        topic = words(" ".join([name, *(" ".join(path.parts[3:]) for path in guard.edits)]))

        def cost(test: Test) -> tuple[bool, float]:
            seconds = self.scratch.baseline(test).seconds
            return test.name != self.noticed_by.get(name), seconds / 8 ** len(topic & words(test.name))

        own = [test for test in tests if test.suite == guard.suite]
        return sorted((test for test in own if self.scratch.baseline(test).is_usable), key=cost)


def main() -> None:
    marked = marked_guards()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="GUARD", help="default: all")
    parser.add_argument("--scratch", type=Path, default=ROOT / "target/guards", metavar="DIR")
    parser.add_argument("--check", action="store_true", help="only check that each mark applies")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="tests that run at once")
    parser.add_argument(
        "--only", nargs="+", default=[""], metavar="TEST", help="run only tests with such a name"
    )
    args = parser.parse_args()
    if unknown := set(args.names) - set(marked):
        parser.error(f"no guard {', '.join(sorted(unknown))}; there are {', '.join(marked)}")
    if args.check:
        return

    guards = {name: marked[name] for name in args.names or marked}
    trials = Trials(Scratch(args.scratch, {guard.suite for guard in guards.values()}), guards)
    pool = ThreadPoolExecutor(args.jobs)
    try:
        remove_all(trials, args.only, pool)
    finally:
        lines = [f"{name} {test}\n" for name, test in sorted(trials.noticed_by.items()) if name in marked]
        NOTICED_BY.write_text("".join(lines))
        trials.scratch.is_closed = True
        pool.shutdown(cancel_futures=True)
    if unnoticed := [name for name in guards if name not in trials.noticed]:
        sys.exit(f"no test notices the removal of: {', '.join(unnoticed)}")


def remove_all(trials: Trials, only: list[str], pool: ThreadPoolExecutor) -> None:
    scratch = trials.scratch
    switched = build_with_switches(scratch, trials.guards)
    others = [name for name in trials.guards if name not in switched]
    print(f"{len(switched)} guards share one build. Others: {', '.join(others) or 'none'}", flush=True)
    tests = [test for test in scratch.tests() if any(part in test.name for part in only)]

    def search(name: str, spent: float, budget: float) -> None:
        likely = trials.likeliest_first(name, tests)
        reaching = [test for test in likely if name in others or name in scratch.baseline(test).reached]
        totals = accumulate(scratch.baseline(test).seconds for test in reaching)
        trials.remove(name, [test for test, total in zip(reaching, totals) if spent < total <= budget])
        total = sum(scratch.baseline(test).seconds for test in reaching)
        if name not in trials.noticed and spent < total <= budget:
            print(f"{name}\n    UNNOTICED by the {len(reaching)} tests that reach it", flush=True)

    list(pool.map(lambda name: trials.remove(name, trials.remembered(name, tests)), switched))
    if len(trials.noticed) < len(trials.guards):
        list(pool.map(scratch.baseline, tests))
    for spent, budget in pairwise(BUDGETS):
        left = [name for name in switched if name not in trials.noticed]
        print(f"Trying {len(left)} guards for up to {budget} CPU seconds each", flush=True)
        list(pool.map(search, left, repeat(spent), repeat(budget)))
    for name in others:
        try:
            scratch.build(trials.guards[name].without())
            search(name, BUDGETS[0], BUDGETS[-1])
        except BuildError as error:
            print(f"{name}\n    DOES NOT BUILD: {error}", flush=True)


if __name__ == "__main__":
    main()

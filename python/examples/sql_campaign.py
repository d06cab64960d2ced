"""Writes the campaign that docs/guides/sql.md asks about: python sql_campaign.py TREE

Runs fork from earlier steps of one another. Each step is a node with one event, and faults are JSON.
"""

import json
import random
import sys

import rootline

FAULTS = ["pause", "resume", "cut", "heal", "slow_disk", "kill"]
CRASHES = ["lost a committed entry", "two leaders in one term", "disk full"]


def step(dice: random.Random) -> tuple[str, str]:
    kind = dice.choices(["log", "fault", "snapshot", "election"], [84, 10, 3, 3])[0]
    if kind != "fault":
        return kind, f"on member {dice.randrange(5)}"
    fault: dict[str, str | int] = {"type": dice.choice(FAULTS), "target": dice.randrange(5)}
    if fault["type"] == "slow_disk":
        fault["ms"] = dice.randrange(2500)
    return kind, json.dumps(fault)


def write(tree: rootline.Tree, runs: int = 500, forks_among: int = 2000) -> None:
    """Each run forks from one of the latest `forks_among` steps."""
    dice = random.Random(1)
    with tree.writer() as w:
        states = [w.append(None, key="boot")]
        for run in range(runs):
            node = states[-1 - dice.randrange(min(forks_among, len(states)))]
            for _ in range(dice.randrange(20, 60)):
                node = w.append(node, [step(dice)])
                states.append(node)
            ending = ("crash", dice.choice(CRASHES)) if dice.random() < 0.3 else ("pass", "")
            w.append(node, [ending], key=f"run-{run}")


if __name__ == "__main__":
    write(rootline.Client().create_tree(sys.argv[1]))

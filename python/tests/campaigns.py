"""A small campaign with planted bugs, for the tests of their causes."""

import random

import rootline

FAULTS = [
    "kill node={}",
    "partition node={}",
    "pause n{}",
    "disk_full node={}",
    "skew <b>{}</b>",
    "drop to={}",
]
NAMES = ["north", "south", "west"]
LOST, FLAKY = "lost write at index N", "flaky timeout after N"


def fuzz(
    tree: rootline.Tree, *, has_second_cause: bool = True, seed: int = 1, has_names: bool = False
) -> None:
    """A partition and then a kill of one node lose writes, as does a full disk. Timeouts come at random."""
    dice = random.Random(seed)
    starts: list[int | None] = [None]
    with tree.writer() as w:
        for _ in range(1500):
            node, cut_at, is_doomed = dice.choice(starts), dict[int, int](), False
            for step in range(40):
                events = [("log", f"step {step}")]
                if is_doomed and dice.random() < 0.4:
                    w.append(node, [("crash", f"lost write at index {dice.randrange(9999)}")])
                    break
                if dice.random() < 0.001:
                    w.append(node, [("crash", f"flaky timeout after {dice.randrange(999)}ms")])
                    break
                if dice.random() < 0.1:
                    fault, target = dice.choice(FAULTS), dice.randrange(3)
                    named = f"{fault.split()[0]} {NAMES[target]}"
                    events.append(("fault", named if has_names else fault.format(target)))
                    if fault.startswith("partition"):
                        cut_at[target] = step
                    is_doomed |= fault.startswith("kill") and step - cut_at.get(target, -99) <= 15
                    is_doomed |= has_second_cause and fault.startswith("disk_full") and dice.random() < 0.08
                node = w.append(node, events)
            else:
                w.append(node, [("pass", "")])
                starts.append(node)


def bug(tree: rootline.Tree, text: str) -> rootline.Bug:
    (found,) = (bug for bug in tree.bugs().bugs if bug.text == text)
    return found

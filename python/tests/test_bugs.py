"""Bugs, marks and rules, against counts that know which bug each crash is of."""

import random
import uuid
from collections import defaultdict

import pytest

import rootline
from rootline import Tree


def message(bug: str, rng: random.Random) -> str:
    match bug:
        case "lost write N on […]":
            nodes = [f"n{rng.randrange(9)}" for _ in range(rng.randrange(5))]
            return f"lost write {uuid.UUID(int=rng.getrandbits(128))} on {nodes}"
        case "KeyError: N in raft.apply at line 40":
            frame = '  File "raft.py", line 40, in apply\n    log[index]'
            return f"Traceback (most recent call last):\n{frame}\nKeyError: {rng.randrange(10**6)}"
        case _:
            return bug.replace("N", hex(rng.getrandbits(40)))


def grow(tree: Tree, bugs: list[str]) -> dict[str, list[tuple[int, int]]]:
    """Returns the depth and the id of each bug's crashes, in the order of their appends."""
    rng, crashes = random.Random(tree.name), defaultdict(list)
    with tree.writer() as writer:
        nodes = [(0, writer.append(None, []))]
        for _ in range(400):
            (depth, parent), bug = rng.choice(nodes), rng.choice(bugs)
            nodes.append((depth + 1, writer.append(parent, [("crash", message(bug, rng))])))
            crashes[bug].append(nodes[-1])
    return crashes


def test_bugs_equal_an_independent_count(client: rootline.Client) -> None:
    tree = client.create_tree("counted", partitions=8)
    crashes = grow(tree, ["lost write N on […]", "KeyError: N in raft.apply at line 40", "double free of N"])
    found = tree.bugs()
    assert (found.total, found.total_bugs, found.new_bugs) == (400, 3, 3)
    assert {bug.text: (bug.count, bug.first, bug.newest, bug.shallowest) for bug in found.bugs} == {
        text: (len(nodes), nodes[0][1], nodes[-1][1], min(nodes)[1]) for text, nodes in crashes.items()
    }
    for bug in found.bugs:
        assert tree.search(signature=bug.signature)["id"].to_pylist() == [id for _, id in crashes[bug.text]]
    with pytest.warns(rootline.UnknownKindWarning):
        assert tree.bugs("crsh").bugs == []


def test_marks_and_rules_are_shared_by_a_projects_trees(client: rootline.Client) -> None:
    monday, tuesday = client.create_tree("nightly-monday"), client.create_tree("nightly-tuesday")
    grow(monday, ["double free of N", "timeout"])
    grow(tuesday, ["double free of N", "no account for bob", "no account for eve"])
    monday.set_rules([("mask", "bob|eve")])
    bugs = tuesday.bugs(against=monday).bugs
    assert [(bug.text, bug.trend) for bug in bugs] == [
        ("no account for N", "new"),
        ("double free of N", "ongoing"),
        ("timeout", "gone"),
    ]
    assert (bugs[2].count, bugs[2].first) == (0, None)

    mark = monday.mark(bugs[1].signature, "known", link="https://tickets.example/7?a=1&b=2")
    assert [bug.text for bug in tuesday.bugs(hide="known").bugs] == ["no account for N"]
    assert tuesday.project() == rootline.Project("nightly", [("mask", "bob|eve")], [mark])
    assert mark.link == "https://tickets.example/7?a=1&b=2"
    with pytest.raises(rootline.BadRequest, match="not a signature"):
        monday.mark("../x", "known")


@pytest.mark.filterwarnings("error")
def test_only_a_kind_that_was_named_gets_a_warning(tree: Tree) -> None:
    with tree.writer() as writer:
        writer.append(None, [("fault", "kill"), ("panic", "disk full")])
    (bug,) = tree.bugs("@crash").bugs
    tree.causes(bug, kinds="@crash")
    with pytest.warns(rootline.UnknownKindWarning, match="'crash'"):
        tree.bugs("crash,panic")

"""The faults that predict a bug, in Python and on the command line."""

import json
import subprocess

import pytest
from campaigns import FLAKY, LOST, bug, fuzz
from cluster import Cluster, program

import rootline

PAIR, DISK = ["partition node=N", "kill node=N"], ["disk_full node=N"]


@pytest.fixture(scope="module")
def today(client: rootline.Client) -> rootline.Tree:
    fuzz(client.create_tree("causes-yesterday"), has_second_cause=False, seed=2)
    fuzz(tree := client.create_tree("causes-today"))
    return tree


def test_two_bugs_with_one_message_fall_apart_and_the_new_one_is_named(today: rootline.Tree) -> None:
    lost = bug(today, LOST)
    found = today.causes(lost, against="causes-yesterday")
    pair, disk = sorted(found.causes, key=lambda cause: -len(cause.events))
    assert (pair.events, pair.ordered) == (PAIR, True)
    assert (pair.same_target, pair.trend) == (True, "ongoing")
    assert (disk.events, disk.trend) == (DISK, "new")
    assert (found.text, found.total, found.sampled) == (LOST, lost.count, min(lost.count, 300))
    assert sum(cause.crashes for cause in found.causes) + found.unexplained == found.sampled
    assert pair.crashes + disk.crashes > 0.9 * found.sampled
    assert lost.shallowest in (pair.example, disk.example)

    for cause in found.causes:
        assert cause.example is not None
        faults = rootline.events(today.path(cause.example, kinds="fault"), text=True).to_pylist()
        on_path = {(fault["id"], fault["depth"], fault["body"]) for fault in faults}
        assert {(event.id, event.depth, event.body) for event in cause.example_events} <= on_path
        assert sorted(event.text for event in cause.example_events) == sorted(cause.events)
        assert cause.example_depth - cause.example_events[0].depth <= cause.within
        assert 10 <= cause.unrelated <= cause.crashes
        assert cause.base_rate < cause.crashes / found.sampled


def test_targets_may_have_names(tree: rootline.Tree) -> None:
    fuzz(tree, has_second_cause=False, has_names=True)
    (cause,) = tree.causes(bug(tree, LOST)).causes
    assert (sorted(cause.events), cause.same_target) == (["kill …", "partition …"], True)
    assert len({event.body.split()[1] for event in cause.example_events}) == 1


def test_random_crashes_have_no_cause(today: rootline.Tree) -> None:
    found = today.causes(bug(today, FLAKY))
    assert (found.causes, found.unexplained) == ([], found.total)
    assert found.total >= 30


def test_every_node_gives_the_same_answer(today: rootline.Tree, cluster: Cluster) -> None:
    trees = [rootline.Client(url).tree(today.name) for url in cluster.urls("query") + cluster.urls("ingest")]
    first, *others = [tree.causes(bug(today, LOST)) for tree in trees]
    assert others == [first] * len(others)


def test_a_mistaken_question_is_pointed_out(today: rootline.Tree) -> None:
    lost = bug(today, LOST)
    with pytest.warns(rootline.UnknownKindWarning, match="did you mean 'fault'"):
        assert today.causes(lost, of="fualt").causes == []
    for of, message in [("", "names no kind"), ("fault,crash", "is a kind of the crashes")]:
        with pytest.raises(rootline.BadRequest, match=message):
            today.causes(lost, of=of)
    with pytest.raises(rootline.BadRequest):
        today.causes("lost write")
    with pytest.raises(rootline.UnknownTree):
        today.causes(lost, against="no-such-tree")
    assert today.causes("0" * 16) == rootline.Causes(None, 0, 0, 0, [])


def test_the_command_line_says_the_same(today: rootline.Tree, cluster: Cluster) -> None:
    def causes(*arguments: str) -> subprocess.CompletedProcess[str]:
        command = [str(program()), "causes", today.name, *arguments, "--url", cluster.url]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    lost = bug(today, LOST).signature
    text = causes(lost, "--against", "causes-yesterday").stdout
    pair = max(today.causes(lost).causes, key=lambda cause: len(cause.events))
    assert (", then " if pair.ordered else " + ").join(pair.events) + "  (ongoing)\n" in text
    assert "disk_full node=N  (new)\n" in text
    reply = json.loads(causes(lost, "--format", "json").stdout)
    assert [cause["events"] for cause in reply["causes"]] == [
        cause.events for cause in today.causes(lost).causes
    ]
    assert "The data shows no cause" in causes(bug(today, FLAKY).signature).stdout
    unknown = causes("0" * 16)
    assert (unknown.returncode, unknown.stdout) == (1, "")
    assert "no crash of causes-today has the signature" in unknown.stderr

"""Campaigns end."""

from datetime import timedelta

import pytest

import rootline


def test_a_closed_tree_stops_its_writers(client: rootline.Client, tree: rootline.Tree) -> None:
    with tree.writer() as writer:
        root = writer.append(None, [("log", "boot")])
    late = tree.writer()
    client.close_tree(tree.name)
    with pytest.raises(rootline.Closed), late:
        late.append(root, [("log", "too late")])
    with pytest.raises(rootline.Closed):
        tree.writer()
    description = tree.describe()
    assert (description.state, description.nodes) == ("closed", 1)
    assert tree.path(root)["id"].to_pylist() == [root]


def test_a_pruned_tree_keeps_the_paths_to_its_crashes(client: rootline.Client, tree: rootline.Tree) -> None:
    with tree.writer() as writer:
        root = writer.append(None, [("log", "boot")])
        passed = writer.append(root, [("pass", "")])
        crashed = writer.append(root, [("crash", "oops")])
    before = tree.path(crashed)
    tree.path(passed)
    client.close_tree(tree.name)
    for dry_run in (True, False):
        assert tree.describe().nodes == 3
        assert client.prune_tree(tree.name, keep="crash", dry_run=dry_run).nodes_kept == 2
    assert tree.path(crashed).equals(before)
    with pytest.raises(rootline.Removed):
        tree.path(passed)
    assert not tree.search_page("crash").thinned
    for short_list in (tree.search, tree.export, lambda: tree.children(root), lambda: tree.find_key("k")):
        with pytest.warns(rootline.ThinnedWarning):
            short_list()


def test_a_policy_needs_an_action_and_can_be_removed(client: rootline.Client, tree: rootline.Tree) -> None:
    with pytest.raises(rootline.BadRequest):
        client.retain_tree(tree.name, after=timedelta(days=7))
    client.retain_tree(tree.name, after=timedelta(days=7), drop=True)
    assert tree.describe().policy == {"after_s": 604_800, "drop": True, "keep": None}
    client.retain_tree(tree.name, after=None)
    assert tree.describe().policy is None


def test_a_call_that_another_overtakes_undoes_nothing(
    client: rootline.Client, tree: rootline.Tree, monkeypatch: pytest.MonkeyPatch
) -> None:
    def overtake_the_next_call() -> None:
        early = [client._identify(tree.name)]
        client.retain_tree(tree.name, after=None)
        identify = client._identify
        monkeypatch.setattr(client, "_identify", lambda name: early.pop() if early else identify(name))

    overtake_the_next_call()
    with pytest.raises(rootline.Conflict):
        client.retain_tree(tree.name, after=timedelta(days=7), drop=True)
    overtake_the_next_call()
    with pytest.raises(rootline.Conflict):
        client.drop_tree(tree.name)
    overtake_the_next_call()
    client.close_tree(tree.name)
    description = tree.describe()
    assert (description.state, description.policy) == ("closed", None)

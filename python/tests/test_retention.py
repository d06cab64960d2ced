"""Campaigns end."""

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

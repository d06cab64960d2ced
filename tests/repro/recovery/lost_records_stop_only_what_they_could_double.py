"""Targets lose the record of an import, its nodes, or both. After `recover`, each gets further imports and copies.

Promise, docs/operating/recovery.md#lost-records-of-copies: no node is added twice, also by way of a third tree.
Right: a command is refused only if it would add nodes to a tree that has some which a lost record may have described.
"""

from rig_recovery import *

c = small_cluster()
store, url = c.url("store0"), c.url("query0")
c.stop("compact0", signal.SIGTERM)
wrong = []


def expect(refusal, nodes, tree, *words):
    code, said = show(*words, "--url", url)
    found = must(url, "GET", f"/v1/trees/{tree}")["nodes"]
    if (code != 0, found) != (bool(refusal), nodes) or refusal not in said:
        wrong.append(f"{words} exits with {code}, and {tree} has {found} nodes")


def export(tree):
    do("export", tree, "-o", f"{c.dir}/{tree}.csv", "--url", url)
    return f"{c.dir}/{tree}.csv"


def import_and_lose(tree, file, *texts):
    earlier = set(stored_slots(store))
    do("import", tree, file, "--url", url)
    slots = {slot: call(store, "GET", "/rootline/" + slot)[1] for slot in set(stored_slots(store)) - earlier}
    lose_while_stopped(
        c, *[slot for slot, content in slots.items() if any(text in content for text in texts)]
    )
    assert "gave up" in do("recover", *at(store))
    restart(c, ["ingest0", "query0"])


RECORD, NODES, LOST = b"copy-2", b"wanted", "has given up records"
leaf = plant(url, "source", ("log", "wanted")) + 1
plant(url, "other", ("log", "other"))
file, other, edges = export("source"), export("other"), f"{c.dir}/edges.csv"
with open(edges, "w") as out:
    out.write("key,parent_key\na,\nb,a\n")

do("import", "kept", other, "--url", url)
import_and_lose("kept", file, RECORD)
expect(LOST, 4, "kept", "import", "kept", file)
expect(LOST, 4, "kept", "import", "kept", file, "--source", "same")
expect(LOST, 4, "kept", "copy-paths", "source", "kept", leaf)
expect("", 4, "kept", "import", "kept", other)
expect("", 4, "kept", "import", "kept", export("kept"))

# The nodes do not pass for natives of `kept` elsewhere.
expect("", 4, "third", "import", "third", export("kept"))
expect("look alike", 4, "third", "import", "third", file)

expect("", 6, "kept", "import", "kept", edges)
plant(url, "unrelated")
expect("", 7, "kept", "import", "kept", export("unrelated"), "--source", "unrelated")
expect(LOST, 7, "kept", "import", "kept", file)

for tree, texts in [("both-lost", [RECORD, NODES]), ("nodes-lost", [NODES])]:
    do("import", tree, other, "--url", url)
    import_and_lose(tree, file, *texts)
    assert must(url, "GET", f"/v1/trees/{tree}")["nodes"] == 2
    expect("", 4, tree, "import", tree, file)
    expect("", 4, tree, "copy-paths", "source", tree, leaf)
    expect("", 5, tree, "import", tree, export("unrelated"))

verdict(wrong, "; ".join(wrong))

"""Two campaigns are imported into one tree. The first has two siblings that look alike, and the second one such node. Both
imports succeed. The second campaign's next `export --since` is then refused, with the advice to import the exports before
it, although that was done. Only a whole export helps.

Promise I12. docs/reference/cli.md: "the file of an `export --since` can be imported after the exports before it".
Cause: `Looks::pair` in crates/cli/src/import/target/pairing.rs takes the node for either saved twin, although those are
recorded as another tree's, and records nothing. So `recorded_paths` cannot find the later node's parent.
Right: the later export is imported. In the control the first campaign has only one such sibling.
"""

from rig_clients import *

c, url = small_cluster()


def mirror(tree, *options):
    code, said = run("export", tree, "-o", f"{c.dir}/night.jsonl", *options, "--url", url)
    assert code == 0, said
    code, answer = run("import", "all", f"{c.dir}/night.jsonl", "--url", url)
    print(f"{tree} {' '.join(options[:1])}: exit {code}: {answer.replace(c.dir, '')}")
    return code, re.search(r"--since (\S+)`", said)[1]


def campaign(tree, ends):
    must(url, "PUT", f"/v1/trees/{tree}")
    root = stream(url, tree)
    nodes = [node(root, None, ("log", "boot"))]
    for end in ends:
        kill = root + len(nodes)
        nodes += [node(kill, root, ("fault", "kill")), *[node(kill + 1, kill, ("crash", end))] * bool(end)]
    append(url, tree, nodes)
    code, since = mirror(tree)
    assert code == 0
    return kill, since


campaign("first", ["stale read"] if CONTROL else ["stale read", "lost write"])
kill, since = campaign("second", [None])
append(url, "second", [node(kill + 1, kill, ("crash", "two leaders"))])
later, whole = mirror("second", "--since", since)[0], mirror("second")[0]
verdict(later, f"the later export's import ends with {later}, and a whole export's with {whole}")

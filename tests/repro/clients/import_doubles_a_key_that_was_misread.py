"""A tree holds what 0.4.0 saved of a file whose key it misread, and the file is imported again.

Promise: importing a file again adds nothing.
Cause: `import` finds a saved node by its key, and 0.4.0 saved another key.
Expected: nothing is added. --control saves each key as it is read now.
"""

from rig import *

# The file, its options, and its last key as 0.4.0 read it and as it is.
FILES = [
    ('{"key":"a"}\n{"key":1e5,"parent_key":"a"}\n', [], "1e5", "100000"),
    ('{"key":"a"}\n{"key":1.5e-20,"parent_key":"a"}\n', [], "0", "1.5e-20"),
    ('key, parent_key\na,\n"b ",a\n', [], "b", "b "),
    ("depth,id,key,parent\n0,1,a,\n1,2,NA,1\n", ["--null=NA"], "NA", None),
]

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, file, doubled = c.url("query0"), c.dir + "/file", []
for number, (text, options, misread, right) in enumerate(FILES):
    tree, key = f"t{number}", right if "--control" in sys.argv else misread
    must(url, "PUT", f"/v1/trees/{tree}")
    root = stream(url, tree)
    append(url, tree, [node(root, None, key="a"), node(root + 1, root, key=key)])
    with open(file, "w") as out:
        out.write(text)
    print(*run("import", tree, file, "--url", url, *options))
    if must(url, "GET", f"/v1/trees/{tree}")["nodes"] != 2:
        doubled.append(key)
verdict(doubled, f"the nodes {doubled} were added again")

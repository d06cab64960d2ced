"""An edge list has names with spaces, no rows for its two roots, and one node with two parents. As the refusals advise, it is
imported with `--roots unlisted --first-parent`.

`import` exits with 0. The roots `seed 1` and `seed 2` have become one node with the key `seed`, so unrelated runs share an
ancestor. That is so even in JSON Lines, where the parents are a list and nothing needs to be split.

Promise: I12 and I14 (cli.md: an unlisted root's "key is the parent as written"; keys are stored byte for byte).
Cause: crates/cli/src/import/forest.rs, `first_name`, cuts at a space, `,`, `;` or `|` every parent that has no row, and an
unlisted root never has one.
Expected: two roots with their keys, or the file is refused.
--control: the roots are `seed-1` and `seed-2`.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
one, two = (f"seed{'-' if '--control' in sys.argv else ' '}{number}" for number in (1, 2))
parents = {"run a": [one], "run b": [two], "run c": ["run a", "run b"]}
with open(f"{c.dir}/edges.jsonl", "w") as file:
    file.writelines(json.dumps({"key": key, "parent_key": names}) + "\n" for key, names in parents.items())
code, said = run("import", "t", f"{c.dir}/edges.jsonl", "--roots", "unlisted", "--first-parent", "--url", url)
roots = (
    [] if code else [rootline.Client(url).tree("t").path(key)["key"][0].as_py() for key in ("run a", "run b")]
)
print(code, said, roots)
verdict(not code and roots != [one, two], f"the roots {one!r} and {two!r} were saved as {set(roots)}")

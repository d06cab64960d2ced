r"""Two runs have no key. R writes a bare `NA` among quoted text, and `COPY` writes `\N`. `import` exits with 0, and the two have become one node with
that word for its key. The same word as a kind or a body is refused, and so is an empty key.

Promise: I13 and I14 (CHANGELOG.md: `import` refuses "the missing values of R and PostgreSQL").
Cause: crates/cli/src/import/source/csv/mod.rs, `Table::emit`: the branch for the key never asks `may_mean_null`.
Expected: each file is refused.
--control: the two keys are empty cells.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, merged = c.url("query0"), []
files = {
    "r": ('"key","parent_key","kind"\n"r","0","log"\n{0},"r","crash"\n{0},"r","pass"\n', "NA"),
    "copy": ("key\tparent_key\tkind\nr\t0\tlog\n{0}\tr\tcrash\n{0}\tr\tpass\n", r"\N"),
}
for name, (text, missing) in files.items():
    with open(f"{c.dir}/{name}", "w") as file:
        file.write(text.format("" if "--control" in sys.argv else missing))
    code, said = run("import", name, file.name, "--roots", "parent=0", "--url", url)
    print(code, said)
    if not code:
        merged.append(name)
verdict(merged, f"a crash and a pass without keys became one node, in {merged}")

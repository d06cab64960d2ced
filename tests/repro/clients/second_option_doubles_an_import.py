r"""A file needs both `--null` and `--quoting`. An earlier release asked only for the first, and took the escapes for text. After an upgrade the
same command is refused, and names the second option. With it `import` exits with 0 and saves every node again, so each key names two nodes.

Promise: I15 (cli.md: an import "that lacks a file's `--null` or `--quoting`" misreads it, and "a tree that has such a reading refuses that file").
Cause: crates/cli/src/import/source/csv/mod.rs, `emit`: `Reading::Unadvised` leaves out both options at once, and no reading leaves out one.
Expected: the file is refused, or nothing is added.
--control: the earlier release is given both options.
"""

# Needs: LAST_ROOTLINE

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
files = {
    "copy": ("key|parent_key|kind|body\na|\\N|log|x\\ny\nb|a|pass|\\N\n", "\\N", "postgres"),
    "spark": ('key,parent_key,kind,body\na,NULL,log,"C:\\\\src, 7"\nb,a,pass,NULL\n', "NULL", "spark"),
}
doubled = {}
for name, (text, null, quoting) in files.items():
    with open(f"{c.dir}/{name}", "w") as file:
        file.write(text)
    words, cure = ["import", name, file.name, "--null", null, "--url", url], ["--quoting", quoting]
    earlier = [os.environ["LAST_ROOTLINE"], *words, *cure * ("--control" in sys.argv)]
    subprocess.run(earlier, env=KEYS, check=True)
    code, said = run(*words)
    print(code, said)
    if code and " ".join(cure) in said:
        print(*run(*words, *cure))
    if (nodes := must(url, "GET", f"/v1/trees/{name}")["nodes"]) != 2:
        doubled[name] = nodes
verdict(doubled, f"each file has 2 nodes, and the trees have {doubled}")

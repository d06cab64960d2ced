r"""An earlier release imported Spark's CSV, or R's, and misread it. After an upgrade the same command is refused, and names an option. With that
option `import` exits with 0 and saves every node a second time, so each key names two nodes. An import that was interrupted goes the same way.

Promise: I15 (cli.md: a second run continues the first, and a tree that has a misread file refuses it).
Cause: crates/cli/src/import/plan.rs looks only for the readings of 0.4.0 and 0.5.0 under the same options, and the refusal does not ask the tree.
Expected: the file is refused, or nothing is added.
--control: the earlier release is given the option too.
"""

# Needs: LAST_ROOTLINE

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
files = {
    "spark": ('key,parent_key,kind,body\na,r,log,"C:\\\\src, 7"\nb,a,pass,\n', ["--quoting", "spark"]),
    "r": ('"key","parent_key","kind","body"\n"a","r",NA,NA\n"b","a","pass",NA\n', ["--null", "NA"]),
}
doubled = {}
for name, (text, cure) in files.items():
    with open(f"{c.dir}/{name}", "w") as file:
        file.write(text)
    words = ["import", name, file.name, "--roots", "unlisted", "--url", url]
    earlier = [os.environ["LAST_ROOTLINE"], *words, *cure * ("--control" in sys.argv)]
    subprocess.run(earlier, env=KEYS, check=True)
    code, said = run(*words)
    print(code, said)
    if code and cure[0] in said:
        print(*run(*words, *cure))
    if (nodes := must(url, "GET", f"/v1/trees/{name}")["nodes"]) != 3:
        doubled[name] = nodes
verdict(doubled, f"each file has 3 nodes, and the trees have {doubled}")

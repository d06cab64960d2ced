"""`import` changes bodies without a word.

1. If the header has spaces after its commas, even a quoted cell is trimmed, so `"    at main()"` loses its indentation.
2. In a UTF-16 file, half a surrogate pair, or a last character that was cut, becomes U+FFFD. Bad UTF-8 is refused.

Promise: I12, I13 (cli.md: "Keys, kinds and bodies are stored byte for byte"; a malformed row is named).
Cause: crates/cli/src/import/source/csv/mod.rs, `Table::emit`, trims after the quotes are gone; source/mod.rs, `read_stream`,
uses a decoder that replaces what is malformed.
Expected: each file is refused, or its body is stored as written.
--control: a header without spaces, and sound UTF-16.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, CONTROL, bad = c.url("query0"), "--control" in sys.argv, []
header = "key,parent_key,kind,body\n"
files = {
    "padded": ((header if CONTROL else header.replace(",", ", ")) + 'a,,log,"    at main() "\n').encode(),
    "utf16": (header + "a,,log,disk full").encode("utf-16")[: None if CONTROL else -1],
}
for (name, content), body in zip(files.items(), ("    at main() ", "disk full")):
    open(f"{c.dir}/{name}", "wb").write(content)
    code, said = run("import", name, f"{c.dir}/{name}", "--url", url)
    stored = body if code else must(url, "GET", f"/v1/trees/{name}/events")["nodes"][0]["events"][0]["body"]
    print(name, code, said, ascii(stored))
    bad += [f"{body!a} as {stored!a}"] if stored != body else []
verdict(bad, "import stored " + " and ".join(bad))

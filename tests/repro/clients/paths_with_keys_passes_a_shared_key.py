"""Two nodes have the key `17`. `path --key 17` fails and lists them, and so does `paths` for a shared key that is a word. But `paths --keys`
succeeds without a word, and prints the paths of both. That option is said only to "take numbers as keys too".

Promise: I3 (cli.md: "A key that names several nodes fails and lists them").
Cause: crates/cli/src/commands/path.rs, `union`, sends the names as `Leaves::Keys` if `--keys` is given, and so goes round `with_ids`. In the
HTTP API a key stands for every node that has it.
Expected: `paths --keys` fails and lists both ids, for a number and for a word.
--control: no two nodes share a key, and each command prints one path.
"""

# Open: paths with keys passes a shared key

from rig_clients import *

c, url = small_cluster()
must(url, "PUT", "/v1/trees/t")
a, keys = stream(url, "t"), ["17", "run", "18", "walk"] if CONTROL else ["17", "run"] * 2
append(
    url, "t", [node(a, None), *(node(a + n, a, ("crash", f"{n}"), key=key) for n, key in enumerate(keys, 1))]
)

wrong = []
for n, key in enumerate(keys[:2], 1):
    for words in (["path", "t", "--key", key], ["paths", "t", "--keys", key]):
        status, said = run(*words, "--format", "jsonl", "--url", url)
        print(words, status, repr(said))
        seen = status, str(a + n) in said, str(a + n + 2) in said
        if seen != ((0, True, False) if CONTROL else (1, True, True)):
            wrong.append(f"`{' '.join(words)}` ends with {status}")
verdict(wrong, f"for a key that two nodes share, {' and '.join(wrong)}")

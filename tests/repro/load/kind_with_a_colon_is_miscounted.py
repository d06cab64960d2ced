"""`also_preceded_by` counts wrongly for a kind with a colon, such as `fault:net`, that `preceded_by` counts rightly.

Promise X2: up to eight `also_` conditions select exactly as defined. Appends accept such kinds.

Cause: crates/protocol/src/query_string/queries.rs, `Precedence::parse`, splits at the first colon after it has undone
the percent-encoding, so no spelling names the kind. It asks for the kind `fault` with the text `net`. `Precedence::pair`
does the same to the Rust client's structured condition. If the tree also has `fault`, `unknown_kinds` is empty.

Right: the count that `preceded_by` gives, with the colon sent as `%3A` or escaped with a backslash, or else a 400.
The control names the kind `fault_net`.
"""

# Open: kind with a colon is miscounted

from urllib.parse import quote

from rig import *

KIND = "fault_net" if "--control" in sys.argv else "fault:net"
c = Cluster(*SMALL, *INSTANT)
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
nodes = [
    node(first, None, ("boot", "")),
    node(first + 1, first, (KIND, "drop")),
    node(first + 2, first, ("fault", "kill")),
]
nodes += [node(first + 3 + n, first + (1 if n < 3 else 2), ("crash", "boom")) for n in range(5)]
append(url, "t", nodes)

wrong = []
for name, right in [("preceded_by", 3), ("not_preceded_by", 2)]:
    counts = "/v1/trees/t/counts?kinds=crash&"
    assert must(url, "GET", f"{counts}{name}={quote(KIND)}")["total"] == right
    replies = [
        final(url, "GET", f"{counts}also_{name}={quote(kind)}") for kind in (KIND, KIND.replace(":", "\\:"))
    ]
    if replies[0][0] != 400 and all(json.loads(body).get("total") != right for _, body, _ in replies):
        reply = json.loads(replies[0][1])
        wrong.append(
            f"also_{name}={KIND} counts {reply['total']}, not {right} (unknown_kinds {reply['unknown_kinds']})"
        )
verdict(wrong, "; ".join(wrong))

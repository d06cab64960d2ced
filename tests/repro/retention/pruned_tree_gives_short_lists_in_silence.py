"""A pruned tree answers searches and lists of children with a part of the answer, and nothing says so.

Promises X1, X4 and E6: these answers are exact unless they say otherwise, and `removed` is the error for an answer
that would need removed nodes. After `prune --sample crash=25%`, a search for one bug's crashes finds a few of those that
`bugs` counts, one for a fault that was injected 200 times prints "No event matches.", and the root has few children.
`counts` refuses the same filters, since its answer "would be biased".

Cause: only counts.rs and outcomes.rs in crates/engine/src/query/across call `Tree::refuse_if_thinned`. Searches and
children neither do that, nor have a field for it.

Right result: each answer is as before, or is `removed`, or has a new field or header that a program can test, which
names pruning or removal or says that it is partial. The command then says so too. With --control the tree is only closed.
"""

# Open: pruned tree gives short lists in silence

from rig_retention import *

SAYS_SO = re.compile("prun|remov|partial|incomplete|thinn", re.IGNORECASE)
c = small_cluster()
url = c.url("query0")
root = triaged_campaign(url, "t")
signature = must(url, "GET", "/v1/trees/t/bugs")["bugs"][0]["signature"]
QUESTIONS = {
    "one bug's crashes": (
        f"events?kinds=crash&signature={signature}",
        ("search", "t", "--signature", signature),
    ),
    "all faults": ("events?kinds=fault", ("search", "t", "--kinds", "fault")),
    "one fault": (
        "events?kinds=fault&contains=delay",
        ("search", "t", "--kinds", "fault", "--contains", "delay"),
    ),
    "the root's children": (f"nodes/{root}/children?kinds=log", ("children", "t", root)),
}


def answer(path):
    """How many nodes it lists, and its fields and headers that could say that some are missing."""
    status, data, headers = final(url, "GET", f"/v1/trees/t/{path}&limit=10000")
    reply = json.loads(data)
    if is_removed((status, reply)):
        return 0, {"removed"}
    assert status == 200 and not reply["cursor"], reply
    others = [
        f"{key}: {value}"
        for key, value in (*reply.items(), *headers.items())
        if key not in ("nodes", "since")
    ]
    return len(reply["nodes"]), set(filter(SAYS_SO.search, others))


before = {name: answer(path) for name, (path, _) in QUESTIONS.items()}
print(do("close", "t", "--url", url) if CONTROL else prune(url, "t", "--sample", "crash=25%"))
short = []
for name, (path, command) in QUESTIONS.items():
    (found, signs), (whole, signs_before) = answer(path), before[name]
    if found != whole and not (signs - signs_before and SAYS_SO.search(run(*command, "--url", url)[1])):
        short.append(f"{name}: {found} of {whole}")
verdict(short, "these lists are short, and do not say so: " + "; ".join(short))

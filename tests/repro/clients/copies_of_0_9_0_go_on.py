"""0.9.0 keeps copies of a tree whose siblings and roots look alike, by each way that it has. The new release then goes on, first with a
file that 0.9.0 wrote, and at last copies among those trees.

Promise, docs/reference/cli.md#files-without-births: recorded ids still count, and what cannot be decided is refused.
Right: the jobs that 0.9.0 ran go on without a refusal. Any other copy gives the source's shape, or is refused and adds nothing.
--control: the new release does it all. SEEDS gives more runs.
"""

# Needs: RELEASE_0_9_0

import itertools
import random

from rig_clients import *

OLD = BIN if CONTROL else os.environ["RELEASE_0_9_0"]
(c, here), (_, there), wrong, refusals = small_cluster(), small_cluster(), [], Counter()


def do(program, url, *words):
    done = subprocess.run(
        [program, *map(str, words), "--url", url], env=KEYS, capture_output=True, text=True, check=False
    )
    return done.returncode, done.stderr


def carry(programs, way, source, target, url=here):
    file = f"{c.dir}/nodes.{rng.choice(['csv', 'jsonl', 'parquet'])}"
    if way == "copy":
        return do(
            programs[1],
            here,
            "copy-paths",
            source,
            target,
            "--ids",
            *(row["id"] for row in nodes_of(here, source)),
        )
    code, said = do(
        programs[0], here, "export", source, "-o", file, *tokens.get(target, []) * (way == "since")
    )
    assert code == 0, said
    tokens[target] = ["--since", re.search(r"--since (\S+)`", said)[1]]
    return do(programs[1], url, "import", target, file, *["--source", "same"] * (url == there))


for seed in range(int(os.environ.get("SEEDS", "2"))):
    rng, ids, tokens, night = random.Random(seed), [], {}, f"night-{seed}"
    jobs = [(way, night, f"{way}-{seed}", here) for way in ("copy", "whole", "since")]
    jobs += [
        (way, source, f"{way}-of-{source}", here) for way in ("copy", "since") for _, _, source, _ in jobs
    ]
    must(here, "PUT", f"/v1/trees/{night}")
    for programs in [(OLD, OLD), (OLD, OLD), (OLD, BIN), (BIN, BIN), (OLD, BIN), (BIN, BIN)]:
        first, nodes, oldest = stream(here, night), [], rng.choice([0, len(ids)])
        for new in range(first, first + 6):
            parent = rng.choice(ids[oldest:]) if new > first else None
            nodes.append(node(new, parent, ("fault", "kill"), key=rng.choice([None, None, "boot"])))
            ids.append(new)
        append(here, night, nodes)
        for way, source, target, url in [*jobs, ("since", night, f"far-{seed}", there)]:
            code, said = carry(programs, way, source, target, url)
            if code or shape(url, target) != shape(here, night):
                assert programs[1] == BIN, said
                wrong.append(f"{way} into {target}: {said}")
    trees = [night, *(target for _, _, target, _ in jobs)]
    for source, target in rng.sample(list(itertools.permutations(trees, 2)), 30):
        code, said = carry((BIN, BIN), rng.choice(["copy", "whole"]), source, target)
        refusals[bool(code)] += 1
        if (code and "cannot be told apart" not in said) or shape(here, target) != shape(here, night):
            wrong.append(f"{source} into {target}: {said}")
print(f"{refusals[True]} of {refusals.total()} new routes were refused")
verdict(wrong, "; ".join(wrong[:3]))

"""A second generator, written after the method was fixed, and run through a real cluster: holdout.py URL SEED [NODES].

It shares nothing with the first. Faults last for a while and have recoveries, which are faults too. Bugs depend on
that state, all are in one tree, and a corpus of novel states guides the search. Forty messages have no cause.
"""

import random
import sys
import time
from collections import Counter, defaultdict

import rootline

url, seed = sys.argv[1], int(sys.argv[2])
budget = int(sys.argv[3]) if len(sys.argv) > 3 else 1_000_000
dice = random.Random(seed)
LASTING = {"partition": "heal", "kill": "restart", "pause": "resume", "slow_disk": None, "clock_skew": None}
BRIEF = ["drop", "duplicate", "reorder", "disk_full", "transfer_leader", "compact", "add_learner"]
NAMES = [*LASTING, *BRIEF]
WEIGHTS = [dice.choice([1, 1, 2, 4]) for _ in NAMES]
RATE, RUN = dice.choice([0.02, 0.05, 0.12]), dice.choice([80, 200, 500])
GAP = round(1 / RATE)
NOVELTY, CHASES_CRASHES, DEEP = dice.choice([0.3, 0.7]), dice.choice([0, 0.05]), dice.choice([True, False])
FAVOURITE = dice.choice(BRIEF)
guilty = [name for name in BRIEF if name != FAVOURITE]


def plant(message, lasting, others, *, same=False, delay=1, chance=1.0):
    """It strikes at the last of the `others`, which come close together, while the `lasting` fault holds."""
    return {
        "message": message,
        "lasting": lasting,
        "others": others,
        "same": same,
        "delay": delay,
        "chance": chance,
    }


def some(count):
    return dice.sample(guilty, count)


def state():
    return dice.choice(list(LASTING))


BUGS = [
    plant("commit index went back", state(), some(1), chance=0.1),
    plant("two leaders in term", state(), some(1), same=True, chance=0.5),
    plant("log mismatch at index", state(), some(2)),
    plant("stale read of version", None, some(2), chance=0.1, delay=8 * GAP),
    plant("quorum lost in term", None, some(3)),
    *[plant("bad snapshot of size", None, [name], chance=0.015) for name in some(2)],
    *[
        plant("lost write at index", lasting, some(1), same=True, chance=0.4)
        for lasting in dice.sample(list(LASTING), 2)
    ],
]
WORDS = [
    a + b
    for a in ("red", "blue", "green", "grey", "pink")
    for b in ("fox", "owl", "yak", "emu", "ram", "koi", "pug", "hog")
]
AT_RANDOM, POISON, AT_END, WHEN_DEEP = (WORDS[at::4] for at in range(4))


def step(world, depth):
    """Gives the step's events. `world` is a small dict that forks with the run."""
    events = [("log", "tick")]
    for (name, node), until in list(world["holding"].items()):
        if depth >= until:
            del world["holding"][name, node]
            if LASTING[name]:
                events.append(("fault", f"{LASTING[name]} n{node}"))
    if dice.random() < RATE:
        name, node = dice.choices(NAMES, WEIGHTS)[0], dice.randrange(5)
        events.append(("fault", f"{name} n{node} seq={depth} ms={dice.randrange(1000)}"))
        world["recent"] = (*world["recent"][-7:], (name, depth))
        near = {name for name, at in world["recent"] if depth - at <= 3 * GAP}
        for number, bug in enumerate(BUGS):
            holds = any(
                held == bug["lasting"] and (on == node or not bug["same"]) for held, on in world["holding"]
            )
            strikes = name in bug["others"] and near >= set(bug["others"]) and (holds or not bug["lasting"])
            if strikes and not world["doom"] and dice.random() < bug["chance"]:
                world["doom"] = (bug["message"], number, depth + bug["delay"], 0.2, depth)
        if name in LASTING:
            world["holding"][name, node] = depth + dice.randint(GAP, 4 * GAP)
    if not world["doom"] and dice.random() < 250 / budget:
        world["doom"] = (dice.choice(POISON), None, depth, 0.3 / RUN, depth)
    return events


def ending(world, depth, is_last):
    doom = world["doom"]
    if doom and depth >= doom[2] and dice.random() < doom[3]:
        return doom
    if dice.random() < 600 / budget:
        return (dice.choice(AT_RANDOM), None)
    if depth > 2 * RUN and dice.random() < 900 / budget:
        return (dice.choice(WHEN_DEEP), None)
    if is_last and dice.random() < 800 * RUN / budget:
        return (dice.choice(AT_END), None)
    return None


def fork(world):
    return {**world, "holding": dict(world["holding"])}


tree = rootline.Client(url).create_tree(f"holdout-{seed}-{budget}")
start = (None, 0, {"holding": {}, "recent": (), "doom": None})
corpus, novel, near_crashes, seen, nodes = [start], [start], [], Counter(), 0
crashes, origins = Counter(), defaultdict(set)
with tree.writer() as w:
    while nodes < budget:
        pool = novel if dice.random() < NOVELTY else corpus[-30:] if DEEP else corpus
        node, depth, world = dice.choice(
            near_crashes if near_crashes and dice.random() < CHASES_CRASHES else pool
        )
        world, passed = fork(world), []
        for left in range(dice.randint(RUN // 2, RUN), -1, -1):
            depth, nodes = depth + 1, nodes + 1
            node = w.append(node, events := step(world, depth))
            if end := ending(world, depth, left == 0):
                w.append(node, [("crash", f"{end[0]} {dice.randrange(10**6)}")])
                crashes[end[1]] += 1
                origins[end[1]].add(end[-1])
                near_crashes += passed[-3:]
                break
            if len(events) > 1:
                passed.append((node, depth, fork(world)))
                seen[feature := tuple(name for name, _ in world["recent"][-3:])] += 1
                if seen[feature] == 1 or (feature[-1:] == (FAVOURITE,) and dice.random() < 0.5):
                    novel.append(passed[-1])
        else:
            w.append(node, [("pass", "")])
            corpus.append((node, depth, world))

print(
    f"seed {seed}: a fault in {GAP} steps, runs of {RUN}, {tree.describe().max_depth} deep, chasing {CHASES_CRASHES}"
)
score, times = Counter(), []
for bug in tree.bugs().bugs:
    began = time.monotonic()
    found = tree.causes(bug)
    times.append(time.monotonic() - began)
    named = [sorted(event.split()[0] for event in cause.events) for cause in found.causes]
    planted = {
        number: sorted(filter(None, [one["lasting"], *one["others"]]))
        for number, one in enumerate(BUGS)
        if bug.text.startswith(one["message"])
    }
    due = [names for number, names in planted.items() if crashes[number] >= 30]
    missed, extra = (
        [names for names in due if names not in named],
        [names for names in named if names not in planted.values()],
    )
    is_made_up = not planted and bug.count >= 10
    score.update(
        planted=len(due),
        missed=len(missed),
        extra=bool(due and extra),
        made_up=is_made_up,
        false=bool(is_made_up and named),
    )
    if missed or extra:
        truth = [(names, crashes[number], len(origins[number])) for number, names in planted.items()]
        print(
            f"  {bug.text} x{bug.count}: {truth} got",
            [(names, cause.crashes) for names, cause in zip(named, found.causes, strict=True)],
        )
print(
    f"  {dict(score)}; first call {times[0]:.1f} s, then a median of {sorted(times)[len(times) // 2]:.2f} s"
)

"""Upgrades a cluster with tokens by the changelog's steps, while writers, readers, a follower and backups go on.

Promises: no acknowledged node is lost and no answer is wrong; cursors, `since` tokens, export parts, streams' names and backups of
the earlier release stay valid; `verify` calls the tree sound.

Each argument is one run: the variables that name its earlier releases, such as OLD_ROOTLINE,PREVIOUS_ROOTLINE for two upgrades in a row.
The default is one run from each of 0.3.0, 0.4.0 and 0.5.1. --archive appends enough to fill the archive first, --stores uses three
stores, --kill ends the old nodes with SIGKILL, and --outage takes a store away while only the query nodes are new."""

# By hand: each upgrade takes about two minutes.
# Needs: LAST_ROOTLINE

from itertools import pairwise

from rig_site import *

QUERY, INGEST, COMPACT = ([role + n for n in "01"] for role in ("query", "ingest", "compact"))
END = signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM


def release(program):
    return subprocess.check_output([program, "--version"], text=True).split()[-1]


def upgrade(programs):
    site = Site(3 if "--stores" in sys.argv else 1)
    site.start(programs[0], *QUERY, *INGEST, *COMPACT)
    load, marks, kept = Load(site, QUERY + INGEST, "t"), [], {}

    def do(program, *words, **prefix):
        code, said = site.do(program, *words, **prefix)
        expect(code == 0, f"{release(program)} {words}: {said}")

    def back_up(program, shelf):
        kept[shelf] = load.acked[:], marks[:]
        do(program, "backup", "t", "--backups", f"s3://backups/{shelf}")

    def replace(program, name):
        site.stop(name, number=END)
        site.start(program, name)
        say(name, "runs", release(program))
        time.sleep(3)
        marks.append(Marks(load, name if name in load.names else "query0"))

    load.ask("PUT", "?partitions=" + ("2" if "--archive" in sys.argv else "6"))
    if "--archive" in sys.argv:
        load.write(400_000, 45)
    for work in [load.write] * 6 + [load.read, load.follow]:
        load.spawn(work)
    for step, (old, new) in enumerate(pairwise(programs)):
        time.sleep(12)
        site.stop("ingest1", number=signal.SIGKILL)
        time.sleep(3)
        site.start(old, "ingest1")
        time.sleep(12)
        marks.append(Marks(load, "query0"))
        back_up(old, f"left{step}")
        back_up(old, "updated")
        if step == 0 and len(programs) > 2:
            back_up(old, "skipped")
        if new == BIN:
            site.stop(*QUERY, *INGEST, *COMPACT, number=END)
            site.start(new, *QUERY, *INGEST, *COMPACT)
            marks[0].check(load.acked[:])
        elif release(old) >= "0.5":
            for name in INGEST + COMPACT + QUERY:
                replace(new, name)
                if "--archive" not in sys.argv:
                    marks[0].check(load.acked[:])
        else:
            for name in QUERY:
                replace(new, name)
            if "--outage" in sys.argv:
                call(site.urls["store0"], "PUT", "/_faults", {"outage": True})
                time.sleep(8)
                call(site.urls["store0"], "PUT", "/_faults", {})
                marks.append(Marks(load, "query0"))
            site.stop(*INGEST, *COMPACT, number=END)
            site.start(new, *INGEST, *COMPACT)
        back_up(new, "updated")
        do(new, "verify", "t")
    load.ask("PUT", "?partitions=9")
    time.sleep(15)
    marks.append(Marks(load, "query1"))
    for shelf in {"updated", "skipped"} & set(kept):
        back_up(BIN, shelf)
    load.end()
    say(f"{len(load.acked)} nodes, {load.reads} reads, the longest append took {load.longest_wait:.1f} s")
    load.check_export(load.acked)
    for one in marks[:: 4 if "--archive" in sys.argv else 1]:
        one.check(load.acked)
    do(BIN, "verify", "t")

    # Each backup is restored under a new prefix, takes appends, and is backed up again.
    for shelf, (due, its_marks) in kept.items():
        names, backups = ["query9", "ingest9"], ("--backups", f"s3://backups/{shelf}")
        do(BIN, "restore", "t", *backups, prefix=shelf)
        site.start(BIN, *names, "compact9", prefix=shelf)
        copy = Load(site, names, "t")
        copy.sent, copy.crashes = load.sent, load.crashes
        copy.acked = list(copy.check_export(due))
        copy.write(batches=20)
        for leaf in random.sample(copy.acked, 20):
            copy.check_path(leaf)
        for one in its_marks[0], its_marks[-1]:
            one.check(due, names)
        do(BIN, "verify", "t", prefix=shelf)
        do(BIN, "backup", "t", *backups, prefix=shelf)
        code, _ = site.do(BIN, "backup", "t", *backups)
        expect(code == 1, "the original has replaced the appends of its restored copy")
        site.stop(*names, "compact9")

        # A drop is undone in the running cluster.
        load.ask("DELETE", "")
        do(BIN, "restore", "t", *backups)
        load.check_export(copy.acked)
        load.acked = copy.acked
        load.write(batches=10)
        do(BIN, "verify", "t")
    site.stop(*QUERY, *INGEST, *COMPACT)
    site.close()


runs = [word for word in sys.argv[1:] if not word.startswith("--")]
for names in runs or ["OLD_ROOTLINE", "PREVIOUS_ROOTLINE", "LAST_ROOTLINE"]:
    say("from", names)
    upgrade([os.environ[name] for name in names.split(",")] + [BIN])
verdict(FLAWS, f"{len(FLAWS)} flaws, first {FLAWS[:1]}")

"""Upgrades a cluster with tokens by the changelog's steps, while writers, readers, a follower and backups go on.

Promises: no acknowledged node is lost and no answer is wrong; cursors, `since` tokens, export parts, streams' names and backups of
the earlier release stay valid; `verify` calls the tree sound.

--archive appends enough to fill the archive first, and --kill ends the old nodes with SIGKILL."""

# By hand: it takes about two minutes.
# Needs: RELEASE_0_9_0

from rig_site import *

QUERY, INGEST, COMPACT = ([role + n for n in "01"] for role in ("query", "ingest", "compact"))
END = signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM


def release(program):
    return subprocess.check_output([program, "--version"], text=True).split()[-1]


def upgrade(old):
    site = Site(1)
    site.start(old, *QUERY, *INGEST, *COMPACT)
    load, marks, kept = Load(site, QUERY + INGEST, "t"), [], {}

    def do(program, *words, **prefix):
        code, said = site.do(program, *words, **prefix)
        expect(code == 0, f"{release(program)} {words}: {said}")

    def back_up(program, shelf):
        kept[shelf] = load.acked[:], marks[:]
        do(program, "backup", "t", "--backups", f"s3://backups/{shelf}")

    load.ask("PUT", "?partitions=" + ("2" if "--archive" in sys.argv else "6"))
    if "--archive" in sys.argv:
        load.write(400_000, 45)
    for work in [load.write] * 6 + [load.read, load.follow]:
        load.spawn(work)
    time.sleep(12)
    site.stop("ingest1", number=signal.SIGKILL)
    time.sleep(3)
    site.start(old, "ingest1")
    time.sleep(12)
    marks.append(Marks(load, "query0"))
    back_up(old, "left")
    back_up(old, "updated")
    site.stop(*QUERY, *INGEST, *COMPACT, number=END)
    site.start(BIN, *QUERY, *INGEST, *COMPACT)
    marks[0].check(load.acked[:])
    back_up(BIN, "updated")
    do(BIN, "verify", "t")
    load.ask("PUT", "?partitions=9")
    time.sleep(15)
    marks.append(Marks(load, "query1"))
    back_up(BIN, "updated")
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


upgrade(os.environ["RELEASE_0_9_0"])
verdict(FLAWS, f"{len(FLAWS)} flaws, first {FLAWS[:1]}")

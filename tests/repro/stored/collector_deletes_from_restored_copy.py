"""A compact node that runs through a restore deletes, from the restored copy, log slots that the copy still needs.

Promise R12: "A store that goes back under a busy ingest node leaves the tree sound, and restarted nodes serve what the copy
holds" (CHANGELOG.md 0.4.0; docs/operating/deploying.md, "Copying the whole prefix", says the same of any node that was left running).
The loss is silent: the nodes are `unknown_node`, and `verify` finds the tree sound.
The documents except only a request that "was begun before [the restore] and takes effect after it, with no failure between".
Here the store is killed and started again on the copy, so no request spans the restore: the deletes begin after it.

Cause: jobs/garbage.rs, Collector::collect, starts the deletes from the manifest that the node remembers, once its own 12 s timer
ends. jobs/collect.rs, delete, looks at the witness only before it REPEATS a delete (store/mod.rs, checking_repeats), never before the
first attempt. Until the node notices the restore, seconds later, it deletes what was garbage in the lost history and is live in the copy.

Expected: every node that was acknowledged before the copy was taken is served after the restart.
--control stops the compact node before the store goes back."""

from rig import *

control, TREES = "--control" in sys.argv, 12


def attempt():
    c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
    ingest, query, store = c.url("ingest0"), c.url("query0"), c.dir + "/store"
    names = [f"t{n}" for n in range(TREES)]
    for tree in names:
        must(ingest, "PUT", f"/v1/trees/{tree}?partitions=1")

    leaves = {}
    for tree in names:  # each log is merged 2 s after it wakes, and its slots are deleted 12 s after that
        first = stream(ingest, tree)
        append(
            ingest,
            tree,
            [node(first + n, first + n - 1 if n else None, ("log", f"line {n}")) for n in range(10)],
        )
        leaves[tree] = first + 9
        time.sleep(0.12)

    c.signal("store0", signal.SIGSTOP)  # a consistent copy, as a snapshot of the disk would be
    time.sleep(0.1)
    shutil.copytree(store, store + ".copy")
    c.signal("store0", signal.SIGCONT)
    held = set(os.listdir(store + ".copy/objects"))

    slots = lambda: sum("log" in name for name in os.listdir(store + "/objects"))
    before, end = slots(), time.time() + 40
    while slots() >= before and time.time() < end:  # until collection has come to the first tree
        time.sleep(0.01)

    if control:
        c.stop("compact0")
    c.stop("store0")
    os.rename(store, store + ".lost")
    os.rename(store + ".copy", store)
    c.start("store0")
    restored = time.time()
    nodes = ["ingest0", "query0", "compact0"]
    wait_for(lambda: not c.alive("compact0"), 15)
    print(f"the compact node had ended {time.time() - restored:.1f} s after the restore")
    for name in nodes:
        c.stop(name)
    # An upload that was under way has no key in its name yet.
    keys = lambda names: {name.split(",", 3)[3] for name in names if name.count(",") >= 3}
    gone = keys(held) - keys(os.listdir(store + "/objects"))
    print(f"{len(gone)} objects of the copy were deleted after the restore:", *sorted(gone)[:3])
    for name in nodes:
        c.start(name)

    bad = []
    for tree, leaf in leaves.items():
        for _ in range(100):
            status, body, _ = call(query, "GET", f"/v1/trees/{tree}/nodes/{leaf}/path")
            if status not in (0, 429, 503):
                break
            time.sleep(0.2)
        if status != 200 or len(json.loads(body)["nodes"]) != 10:
            bad.append(tree)
            print(
                tree,
                status,
                body[:110].decode(),
                "| nodes:",
                call(query, "GET", f"/v1/trees/{tree}")[1][:12].decode(),
                "| verify exits with",
                c.verify(tree)[0],
            )
    c.close()
    return bad


# The node sometimes notices the restore before its next delete is due.
bad = attempt() or attempt() or attempt() or attempt()
verdict(bad, f"{len(bad)} of {TREES} trees lost acknowledged nodes that the restored copy held")

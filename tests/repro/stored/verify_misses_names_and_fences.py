"""One bit flips in a named stream's object (trees/ID/streams/NAME), and in another tree in a merged fence (the first slot of a log).

Promise: R1 and R2. `verify` "reads the whole tree from the store, and names each damaged object", and exits with 1.
Cause: verify/mod.rs `verify_primary` and `verify_partition` read only the manifest's runs, tables and the log from its floor on.
Both objects are live all the same. `backup` reads them (backup/files.rs `copy_names`, `copy_fences`) and fails for good, advising
`rootline verify`, which says "sound". Opening the named stream, as every `import` of that file does, gets 500 `corrupt`.
Expected: whenever `backup` or a call fails on a damaged object of the tree, `verify` names it.
--control flips the bits in data files instead.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store = c.url("ingest0"), c.url("store0")
where = ["--store", "s3://rootline", "--endpoint", store]
missed, seen = [], set()
for tree, part in (("named", "/streams/"), ("fenced", IN_FOLDER_SLOT_KEYS)):
    must(ingest, "PUT", f"/v1/trees/{tree}?partitions=1")
    f = int(must(ingest, "POST", f"/v1/trees/{tree}/streams?name=job")["first_id"])
    append(ingest, tree, [node(f + i, f + i - 1 if i else None, ("log", f"line {i}")) for i in range(200)])
    own = lambda part: sorted(
        k for k in objects(store, "trees/") if part in k and "/runs/" not in k and k.split("/")[1] not in seen
    )
    assert wait_for(lambda: own("/data/"), 70), "the log was not merged"
    time.sleep(1)
    key = own("/data/" if "--control" in sys.argv else part)[0]
    seen.add(key.split("/")[1])
    data = bytearray(call(store, "GET", "/rootline/" + key)[1])
    data[len(data) // 2] ^= 1
    assert call(store, "PUT", "/rootline/" + key, bytes(data))[0] == 200
    backup, verify = (
        run("backup", tree, *where, "--backups", "s3://rootline/safe"),
        run("verify", tree, *where),
    )
    opened = call(ingest, "POST", f"/v1/trees/{tree}/streams?name=job")
    print(f"damaged {key}\n  backup: {backup}\n  open:   {opened[:2]}\n  verify: {verify}")
    if (backup[0] == 1 or opened[0] == 500) and (verify[0] != 1 or key not in verify[1]):
        missed.append(key)
verdict(missed, f"verify calls a tree sound whose damage stops every backup: {missed}")

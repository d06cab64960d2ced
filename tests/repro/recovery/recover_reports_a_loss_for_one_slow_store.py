"""`rootline recover` runs beside a sound cluster on two stores. One store answers a listing a few seconds late. Meanwhile a
partition gets its first appends and its first merge.

Promises R1, R8 and F1: the command may run beside a busy cluster, says what it has given up, and a late request costs only time.
Cause: crates/engine/storage/src/partition/lost_manifest.rs, give_up_stray_files, takes a listing of several stores for one moment,
and so sees a data file with no manifest. Its empty manifest is refused, but it ignores that and reports the loss. No node is lost.
Expected: the command reports no loss.
--control answers the listing at once."""

from rig_recovery import *

stores = [small_cluster().url("store0") for _ in range(2)]
BUCKET, both = "s3://striped", ",".join(stores)
url = Node("ingest", BUCKET, both).url
Node("compact", BUCKET, both)


def has(store, prefix):
    return b"<Key>" in call(store, "GET", f"/striped?list-type=2&prefix={prefix}")[1]


def reports_a_loss(tree):
    must(url, "PUT", f"/v1/trees/{tree}?partitions=1")
    folder = f"trees/{must(url, 'GET', f'/v1/trees/{tree}/incarnation')['incarnation']}/0/"
    listings = []

    def is_fourth_listing(_, path):
        if urllib.parse.parse_qs(path.partition("?")[2]).get("prefix") != [folder]:
            return False
        listings.append(path)
        return len(listings) > 3  # The first three are those of rebuild_manifest.

    held = Held(
        stores[1], lambda slow: ["recover", tree, *at(f"{stores[0]},{slow}", BUCKET)], is_fourth_listing
    )
    said = held.end()[1] if IS_CONTROL else None
    time.sleep(0.2)
    plant(url, tree, ("crash", "kept"))
    assert wait_for(lambda: any(has(store, folder + "data/") for store in stores), 30, pause=0.05)
    said = said or held.end()[1]
    assert must(url, "GET", f"/v1/trees/{tree}")["nodes"] == 2
    return "gave up" in said


# The manifest must hash to the first store, and the file to the second.
verdict(
    any(reports_a_loss(f"t{n}") for n in range(20)),
    "recover says that it gave up all appends of a partition which has lost nothing",
)

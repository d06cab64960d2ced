"""One flipped bit in `used-names/NAME` stops every append to a sound tree, and one in a name's copy stops that stream's name. `verify` says sound.

Promise R1 (`verify` finds what is damaged) and W10. Both objects only repeat what a sound object says.

Cause: ingest/owner.rs fails a takeover if `note_name` fails, and ingest/named.rs an opening if the copy cannot be read. verify/mod.rs
reads neither: `load_descriptor` skips the record while the descriptor is there, and the copies are only listed.

Expected: the call succeeds, or `verify` names the object.
--control flips no bit."""

from rig_store import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
ingest, store, missed = c.url("ingest0"), c.url("store0"), []
must(ingest, "PUT", "/v1/trees/t?partitions=1")
must(ingest, "POST", "/v1/trees/t/streams?name=job")
for part, asked in [("/names/", "streams?name=job"), ("used-names/", "streams")]:
    c.stop("ingest0", signal.SIGTERM)
    for key in [key for key in objects(store) if part in key and "--control" not in sys.argv]:
        stored = bytearray(call(store, "GET", "/rootline/" + key)[1])
        stored[-1] ^= 1
        call(store, "PUT", "/rootline/" + key, bytes(stored))
    c.start("ingest0")
    (status, body, _), verified = call(ingest, "POST", "/v1/trees/t/" + asked), c.verify("t")[0]
    print(f"{asked}: {status} {body[:110]}; verify exits {verified}")
    missed += [part] * (status == 500 and verified == 0)
verdict(missed, f"calls get `corrupt` over {missed}, and verify says sound")

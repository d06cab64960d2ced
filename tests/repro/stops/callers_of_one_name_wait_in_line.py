"""On a store that takes one write a second to a name, as Google's and R2 do, 30 workers open one named stream at once. They are answered
one by one, 1.1 s apart, so the last waits over 30 s. 0.4.0 answers all within 2 s. There is no fault. Workers that all create one tree wait likewise.

Promise W10 (every caller of a name gets the stream); docs/operating/stores.md#one-write-a-second-to-a-name adds only 1.1 s to an acknowledgement.

Cause: ingest/named.rs, open_named, reads the name's copy first, and later gives that old reading to store/slots.rs, offer_record. That waits for
a turn at the name without a deadline, and then writes without reading again. So each caller uses up a turn for a write that must fail.
`swap` reads again whenever it has had to wait. catalog/used_names.rs, note_name, does the same as open_named.

Expected: all are answered within a few seconds.
--control has a store without that limit."""

from rig import *

CALLERS = 30
profile = "s3" if "--control" in sys.argv else "one-write-a-second"
c = Cluster(*SMALL, "--store-profile", profile, "--memory", "512MiB")
url = c.url("ingest0")
must(url, "PUT", "/v1/trees/t?partitions=1")
stream(url, "t")
together = threading.Barrier(CALLERS)


def open_named(_):
    together.wait()
    began = time.time()
    return must(url, "POST", "/v1/trees/t/streams?name=job")["first_id"], time.time() - began


with ThreadPoolExecutor(CALLERS) as pool:
    ids, waits = zip(*pool.map(open_named, range(CALLERS)), strict=True)
assert len(set(ids)) == 1
print("seconds:", *(f"{wait:.0f}" for wait in sorted(waits)))
verdict(max(waits) > 15, f"the last of {CALLERS} callers of one name waited {max(waits):.0f} s")

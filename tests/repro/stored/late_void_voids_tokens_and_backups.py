"""A log has a gap, and the operator gives up the two slots after it as docs/operating/operating.md says. One write of `verify --repair` gets a 503, is repeated, and
also takes effect late, when the log has gone on and its slots have been merged and collected. MinIO takes `If-Match` on an absent key, so the void
stays below the floor. A token and a backup from after the repair are then refused for good, an idle query node gives `corrupt`, and `verify` says sound.

Promises: late writes at the store lose nothing (F10); a token holds while the tree lives (X6); a backup is incremental (R5).

Cause: a void names a random epoch, counts as a fence, and is never collected. `merged_epoch_before` in lsm/continuity.rs takes the first slot that is stored
after a place for the log's, so every place between the fence before and the void seems to have lost a fence.

Expected: the token, the backup and the query node go on.
--control lets the write land before the appends resume.
The late write is now the swap of the manifest by `rootline recover`."""

# Needs: MINIO

from rig_minio import *

minio = Minio(1)
STORE = ("--store", "s3://rootline/live", "--endpoint")


def start(role):
    return Node(role, STORE[1], minio.url, env=MINIO_KEYS)


def do(*words, endpoint=minio.url):
    done = subprocess.run(
        [BIN, *words, *STORE, endpoint], env=MINIO_KEYS, capture_output=True, text=True, check=False
    )
    print(words[0], "exits with", done.returncode, (done.stdout + done.stderr).strip()[-250:])
    return done.returncode


def stop(one):
    one.process.terminate()
    one.process.wait()


def slots():
    listed = minio.s3.list_objects_v2(Bucket="rootline", Prefix="live/")["Contents"]
    return slots_among({one["Key"]: one["Size"] for one in listed})


def add(n):
    append(ingest.url, "t", [node(first + n, None, ("crash", str(n)))])


ingest = start("ingest")
must(ingest.url, "PUT", "/v1/trees/t?partitions=1")
first = stream(ingest.url, "t")
for n in range(3):
    add(n)
ingest.process.kill()
ingest.process.wait()
*_, lost, _, last = slots()
for key in copies_of(lost):
    minio.s3.delete_object(Bucket="rootline", Key=key)

late = []


def answer(method, path, headers):
    if method == "PUT" and path.endswith("/0/manifest") and not late:
        late.append((method, path, headers.body, dict(headers)))
        return s3_error(503, "ServiceUnavailable", "The request has timed out.")


def send_the_late_write():
    # MinIO may have closed the connection that was kept.
    status = call(minio.url, *late[0])[0] or call(minio.url, *late[0])[0]
    print("the late write gets", status)
    assert status in (200, 412)


assert do("recover", endpoint=Proxy(minio.url, answer).url) == 0
if "--control" in sys.argv:
    send_the_late_write()

ingest, query = start("ingest"), start("query")
# The recovery has ended the first stream.
first = stream(ingest.url, "t")
add(0)
since = must(query.url, "GET", "/v1/trees/t/events?kinds=crash")["since"]
BACKUP = ("backup", "t", "--backups", "s3://rootline/backups", "--backups-endpoint", minio.url)
assert do(*BACKUP) == 0
add(1)
stop(ingest)
ingest, compact = start("ingest"), start("compact")
add(2)
assert wait_for(lambda: last not in slots(), 90)
if "--control" not in sys.argv:
    send_the_late_write()

status, body, _ = call(ingest.url, "GET", f"/v1/trees/t/events?kinds=crash&since={since}")
print("the token gets", status, body[:250].decode())
idle, body, _ = call(query.url, "GET", "/v1/trees/t/counts?kinds=crash")
time.sleep(1)
print("the query node gives", idle, body[:250].decode(), "and has ended with", query.process.poll())
backup = do(*BACKUP)
do("verify", "t", "--repair")
verdict(
    (status, idle, backup) != (200, 200, 0),
    f"a token gets {status}, an idle query node gives {idle}, and a backup exits with {backup}",
)

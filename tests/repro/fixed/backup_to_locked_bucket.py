"""A backup to a bucket that refuses each PUT: with 400 unless it has a checksum header, as under Object Lock, or with 403.

Expected: the backup works, or fails for good (exit 1). Exit 75 and "does not answer" tell a script to try again for ever.
"""

from rig_store import *

c = Cluster(*SMALL, *INSTANT)
ingest, store = c.url("ingest0"), c.url("store0")
must(ingest, "PUT", "/v1/trees/t?partitions=1")
append(ingest, "t", [node(stream(ingest, "t"), None, ("log", "boot"))])


def locked(method, path, headers):
    if method == "PUT" and not any(
        name.lower().startswith(("content-md5", "x-amz-checksum-")) for name in headers
    ):
        return s3_error(400, "InvalidRequest", "A checksum header is needed where Object Lock applies")


def read_only(method, path, headers):
    return s3_error(403, "AccessDenied", "Access Denied") if method == "PUT" else None


def attempt(rule):
    code, said = run(
        "backup",
        "t",
        "--store",
        "s3://rootline",
        "--endpoint",
        store,
        "--backups",
        "s3://rootline/safe",
        "--backups-endpoint",
        Proxy(store, rule).url,
    )
    print(rule.__name__, "exit", code, said[:330])
    return code


codes = list(ThreadPoolExecutor().map(attempt, [locked, read_only]))
verdict(75 in codes, "a lasting refusal of the backups' bucket is reported as a passing outage, with exit 75")

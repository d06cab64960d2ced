"""Does MinIO let a conditional create replace an object after two separate outages? No Rootline runs.

ROOTLINE=none MINIO=... PYTHONPATH=tests/repro python hide.py DRIVES AWAY_AT_THE_WRITE AWAY_LATER
"""

import sys
import time

from botocore.exceptions import ClientError
from rig_minio import Minio, call

drives, first, later = map(int, sys.argv[1:])
minio = Minio(drives)
key = {"Bucket": "rootline", "Key": "catalog/t"}


def outcome(request, **more):
    try:
        reply = request(**key, **more)
        return reply["Body"].read().decode() if "Body" in reply else "stored"
    except ClientError as error:
        return error.response["Error"]["Code"]


def is_listed():
    try:
        return "Contents" in minio.s3.list_objects_v2(Bucket="rootline", Prefix="catalog/")
    except ClientError as error:
        return error.response["Error"]["Code"]


said = {"quorum": call(minio.url, "GET", "/minio/health/cluster")[2].get("X-Minio-Write-Quorum")}
for drive in range(drives - first, drives):
    minio.unplug(drive)
said["first write"] = outcome(minio.s3.put_object, Body=b"first", IfNoneMatch="*")
time.sleep(3)
for drive in range(drives - first, drives):
    minio.plug(drive)
time.sleep(20)
is_listed()  # MinIO now remembers for a moment that all drives are there.
for drive in range(later):
    minio.unplug(drive)
said["listed at once"] = is_listed()
time.sleep(1.5)
said["listed after 1.5 s"] = is_listed()
said["read"] = outcome(minio.s3.get_object)
said["second write"] = outcome(minio.s3.put_object, Body=b"second", IfNoneMatch="*")
for drive in range(later):
    minio.plug(drive)
time.sleep(20)
print(sys.argv[1:], said, "in the end:", outcome(minio.s3.get_object))

# A node never started behind a gateway that serves only its bucket

**Found by** a tester, a model, with `node_never_starts_if_a_gateway_serves_only_the_bucket`.

**Cause.** A 502 to 504 for MinIO's health check counted as an outage with no end.

**Fix.** After four failures of the check, each just after an answer from the bucket, the node or command warns and goes on.

**Cost.** Such a gateway hides a MinIO with too few drives, as one that answers 404 did already.

**Test.** `backups::a_gateway_that_serves_only_the_bucket_stops_no_node_and_no_command`.

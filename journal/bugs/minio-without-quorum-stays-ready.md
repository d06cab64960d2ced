# Nodes stayed ready while MinIO took no write

- **Found by** a model that checked Rootline against outside services.
- **Showed as** `/healthz` giving 200 after 50 s of `SlowDownWrite` (`minio_without_quorum_stays_ready`).
- **Cause.** Any reply with `SlowDown` in it counted as throttling, and a store that throttles is up. MinIO says `SlowDownRead` and `SlowDownWrite` when it has too few drives.
- **Fix.** Those two are failures. No cost.
- **Test.** `a_lost_quorum_of_minio_is_an_outage_and_no_throttling`.

# A dropped tree acknowledged an append

**Found by.** Seed 2000900011122 of 0.8.0.

**How it showed.** A partition's manifest was lost and its owner was cut off. The drop returned, and the owner went on acknowledging.

**Cause.** Without the manifest, the drop did not know the owner's log. It asked the serving ingest nodes to release the partition, and ignored those that did not answer.

**Fix.** It goes through every log that has slots, and fences each whose writer does not answer. A node that finds the manifest closed by another does the same if there are receipts which the manifest does not account for.

**Cost.** The drop of a damaged tree makes a silent node begin a new log.

**Tests.** `shared_logs::a_drop_stops_a_cut_off_owner_whose_manifest_is_lost`.

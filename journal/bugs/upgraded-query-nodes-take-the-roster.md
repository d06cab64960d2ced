# Upgraded query nodes took the roster, and an old node took appends after the upgrade

- **Found by** the tester of the cluster's changes, a model, and by `scripts/check_upgrade.py` from 0.4.0. Both came with [the new calls](../who-is-a-member.md), and were never released.
- **Showed as** old ingest nodes that were suspended and no longer took over from each other; and as an ingest node of 0.4.0 that, started after the upgrade, acknowledged an append.
- **Cause.** The two releases shared one roster and could not hear each other, so each side took the other for dead. Nothing that 0.4.0 reads had a newer version.
- **Fix.** The roster's version says whose it is. A new query node never stands for one of version 1, and a new writer only once it is abandoned. Its first roster has version 5, which no old node reads.
  Probing for old nodes was the first plan. One lost probe would have handed the roster over.
- **Cost.** The upgrade's pause in appends is up to 3.2 s longer. New query nodes alone form no cluster on an old store, though they answer. If the writers are replaced one at a time,
  against the steps, appends stop from the last old ingest node's end until the last old compact node's.
- **Test.** `only_a_writer_takes_an_old_releases_roster_once_that_is_abandoned_and_for_good`; the script `upgraded_query_nodes_take_the_roster`, and `scripts/check_upgrade.py`.

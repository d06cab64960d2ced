# An owner that could commit nothing kept its partitions

- **Found by** the core tester, a model.
- **Showed as** a third of the streams saving nothing beside two sound ingest nodes. The owner had 20 kB/s to the store, or lost all uploads over 1,400 bytes, or had lost one of two stores.
- **Cause.** Its only test of the store wrote a few bytes, and passed on any one key in any one store.
- **Fix**, in `membership/trial.rs`. After a stall the owner uploads as much as the commit to every store. If that fails, it asks two peers to do the same, and if one passes it tries again.
  Only then does it report a wait for the store, and the coordinator's rules are as they were. It goes on with trials while suspended, so it does not get work back merely for having none.
- **Rejected on paper.**
  - To count overdue commits as a wait, as the finder proposed. Idle peers pass their small tests, so on links that are all slow, or with one store down for all, the work would go round in circles.
  - To make every test large and send it to every store. That adds load just when all is slow.
- **What I got wrong.** At first only uploads of 64 KiB counted as sharing the link. Seed 1000000000029, where every link carries 40 kB/s, then suspended owners for being busy.
- **Cost.** Up to 2 MiB uploaded every 2 s by an owner whose requests stall, and by two peers while it is out. Nodes of 0.5.0 do not know the new call, so they show up nobody.
  A link that passes a trial when idle and fails it under load gets work back, after probations that grow to 5 minutes.
- **Not covered.** Uploads that fail only above 2 MiB, peers that cannot upload the trial in 2 s, and a link that is slow only for reads.
- **Tests.** The stories in `unfit_owners.rs`, two of them for what must not move; the scripts `owner_on_a_slow_link_keeps_partitions`, `owner_whose_commits_fail_keeps_partitions` and `owner_cut_off_from_one_store_keeps_partitions`.

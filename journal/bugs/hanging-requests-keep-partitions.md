# Requests that hang keep partitions with a half-broken owner

**Found by** a tester of [the first fix](half-broken-owners.md), a model. The scripts are in `owners/`.

| script | longest wait before, s | after |
|---|---|---|
| `owner_whose_large_uploads_hang_keeps_partitions` | 82 | 4.0 |
| `rescued_partition_returns_to_its_broken_owner` | 60 | 0.2 |
| `failing_takeover_moves_on_late` | 9 | 3.4 |

**Causes.** A stalled upload was repeated in four quarters, each of which passed. A stalled listing or download was repeated as an upload of one byte. A command that never ended was never counted. And a partition could not leave the same owner twice in a minute.

**Fix.** The repeat has the stalled request's sort and size. A command that has had no answer for 25 s counts as failing, if its owner has carried out no other. That owner lets itself be fenced after 2 s, as one whose commits fail does. A partition that has come back may leave again. [Why probes remain](../judging-by-real-work.md#why-probes-remain).

**Cost.** An ingest node's probe has up to four times the bytes, within the same 1 MiB, and may list. A node whose listings alone fail now loses all its partitions, unless it commits promptly. Heartbeats have another form.

**Still open.** [Uploads of over 256 KiB](very-large-uploads-hang.md) came later. A successor that commits promptly for other partitions gives those that it cannot take over up after 9 s, as before.

**Tests**, in `unfit_owners`, each seen to fail first: the two `appends_resume_within_5_s_if_a…`, `a_partition_leaves_an_owner_at_which_its_appends_never_end` and `a_partition_that_has_returned_to_its_broken_owner_leaves_it_again`.

That last story then caught a regression. A log on a slow link had learned to repeat a request for 28 s while the store answered others, and did so for uploads that *failed* too. The partition left after 26 s. Only a request that got no reply is now awaited so.

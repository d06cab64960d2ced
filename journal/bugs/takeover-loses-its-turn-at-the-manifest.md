# A takeover loses its turns at the manifest

**Found by** a tester of owners, a model: `owners/takeover_is_late_with_one_write_a_second`. Appends waited up to 8 s after a kill.

**Cause.** The finder blamed the 1.1 s between the seal and the swap, but those alone give 2.2 s. A proxy's record of the writes showed the rest.

1. A merge writes the manifest three times. The takeover waited 1.1 s after each refusal, and the compact node took the next turn too.
2. A refused write was repeated with its old condition. Once the store took it, that failed and wasted the turn.
3. Probably, successors that fence a log together refuse one another at the fence's keys. That is inferred from seals that came a second late.

**Fix.** A takeover takes a refusal for a lost race, reads again and retries within 50 ms. On such a store, jobs write no manifest for 4 s after an owner has failed. A fence that is refused reads its key.

| longest waits after three kills, s | |
|---|---|
| before | 8.1, 3.4, 2.2 |
| only quicker retries of the same write, which was my wrong guess | 6.5, 3.9, 2.3 |
| with 1 and 2 fixed | 3.4, 2.4, 5.5 and 2.5, 3.6, 2.8 |
| with all three | 2.1, 2.3, 2.5 and 2.3, 2.4, 2.3 |

At first a takeover did not even keep its own two writes apart, which the test of Google's store caught. It now hurries only after a refusal. The table is from before that, which adds about 0.1 s.

**Cost.** On such a store, up to twenty refused writes and as many reads if another node has just written the manifest.

**Test.** `takeovers::appends_resume_within_3_s_of_a_kill_where_a_name_takes_one_write_a_second`. Only the script was seen to fail first, and only it covers 3.

## It still failed in half of the runs

A proxy's record of twelve kills showed the compact node writing the manifest 0.7 to 1.8 s after the kill.

4. A job looked for a failed owner before it waited for its turn, and not after. Its seal did not look at all.
5. The roster shows a failure only after 0.7 s. A write just before that puts the takeover's two turns at 1.7 and 2.8 s.

**Fix.** On such a store, a job asks the partition's owner for a sign of life once its turn has come. Without one it waits for the roster, and then for the takeovers.

**Cost.** One small call for each such write, and 1.4 s if the job's node cannot reach the owner directly.

**Not traced.** In the same record, some seals came 0.7 to 1.5 s after a refused fence. The machine had a load of 70, and the proxy is slow.

**Test.** `takeovers::no_job_takes_a_dead_owners_manifest_…`. It failed while only the swaps were mended, and not the seal.

**Rerun.** With a release build the script passed six runs of six, at loads of 65 to 130, and no wait was over 2.7 s. So it is no longer marked open. With a debug build at a load of 70 it passed two of three. In the other, appends waited 3.5 s after the coordinator's kill, which was not traced.

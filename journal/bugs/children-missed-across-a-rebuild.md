# `children` missed nodes while a lost manifest was written again

- **Found by** seed 2500740004706, in the release's last sweep.
- **Showed as** a page of children that lacked a saved one, with status 200.
- **Cause.** The query notes where the runs end, scans the log from there, and finds earlier children by the runs' rows. A rebuilt manifest has no runs. So a query that began before the rebuild looked those blocks up in the log, which has no rows and has not joined them.
- **Fix.** It gives a retryable error if a manifest was written again meanwhile.
- **Not checked.** Whether another question mixes the two manifests. No seed has shown one.
- **Test.** `no_child_is_missed_while_a_lost_manifest_is_written_again`, which failed first in six timings of six.

# A takeover's fence followed a slot that a restore had lost

**Found by** seed 3000000000140, once other fixes had shifted its history.

**It showed** as `corrupt` after a failover that lost 97 ms, although all requests had failed for two seconds in between.

**Cause.** A contender read the log's last slot, and its read of the manifest then waited out the outage. It looked again at the descriptor and the witness, which a short loss leaves alone, and not at the log.
Its fence landed behind a slot that the copy lacked, which is a hole.

**Fix.** After any failure, and before any repeat of its write, a fence confirms the last slots of its view, as a commit does.

**Cost.** Up to three reads in such a takeover.

**Test.** That seed failed before the fix. It is among the seeds that always run, but a later change may give it another history.

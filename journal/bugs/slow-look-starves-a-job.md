# A job whose files were slow to read was not published beside a busy owner

- **Found by** reading the change that looks for a job's files before it is published, and shown in the simulation.
- **Showed as** a keeper that archived next to nothing while each look took 3 s and the owner swapped the manifest every 2 s.
- **Cause.** The look lay between the manifest's read and its write, and was made again after each swap that was lost.
- **Fix.** A look holds for the next attempt if the manifest's version has risen and none of the node's requests has failed meanwhile. A store that has gone back shows in one or the other.
- **Cost.** The time from the look to the write grows by the attempts that were lost. While requests fail, each attempt looks again, as before.
- **Test.** `a_job_whose_files_are_slow_to_read_is_published_beside_a_busy_owner`.

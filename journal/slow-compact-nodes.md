# A slow compact node only does less

On nine machines the levels' lag was that of the slowest machine's oldest window. That machine took 13 to 30 s for a window and 26 to 45 s for a merge, while the compact machines were 45% idle.
It claimed jobs that then waited for memory, and only a member with no job could take one over.

## The design

| rule | what it replaces |
|---|---|
| A member claims only what fits its free memory, unless it has no job in that tree | Five jobs against the memory for three |
| A late window or job for rows is raced, by a second claim for the same work | Revoking it after 14 s, with a second survey of its slots |
| A merge is taken over if its holder says that a step is overdue, or does not answer | Revoking any merge of 14 s, but only with empty hands |
| A node that was raced rests from urgent jobs, and so does the merges | Nothing: it took the next window at once |
| Only merges with unclaimed jobs count towards stopping the windows | One slow job counted like a whole merge |
| A merge ends only after the one before it | A slow merge found the run that it looked ahead at deleted, and began again |
| A window gives its memory back once it is encoded | It kept it through its uploads |
| A merge of windows ends files at 32 MiB, and uploads one while it makes the next | One upload of up to 250 MB at its end |
| Only a run that spans over a minute is cut into slices | Every run that was a minute old |
| After a window was cut short, the next ones do not pass their size with their last run | Every second window was a remainder |

No stored layout has changed. Two claims with the same work were always legal.

## Options that were not built

| option | why not |
|---|---|
| Race merges too | It doubles the largest jobs, and no lag waits for them |
| Show progress by renewing the claim | A swap for each step, or a new field in the manifest |
| Keep a lost job's upload going, as a probe | It holds the file's memory, and leaves an orphan when it lands |
| Slice only while the tree gets no appends | A backlog that drains after the appends have stopped would still read 1.3 times its runs |
| Files of 32 MiB in every tier | The manifest names each file, and the last tier's stay |
| Faster compression in windows | Not measured. Pages of long chains move into later runs as they are, so their bytes would stay |

## Wrong guesses

- *Steps of 14 s are enough for any merge that makes progress.* One read of a large cell took longer on a link of 400 kB/s, so steps grow with the job's size. And an upload that was sent twice is read back, which is a second round.
- *All claims for rows are one race.* A repair claims rows too, for other tops. Two repairs then revoked each other.

# A slow owner lost all its partitions, and got them back while still slow

**Found** by a model, in the records of runs on nine machines.

**How it showed.** With a third of one owner's cores taken, its three partitions moved five times in two minutes. Each time the writers fell seconds behind, and in between one heir was the slowest owner.

**Cause.** Relief took all shares, and judged the heirs' room by their processes' own time. The trial after a rest doubled the shares, which for a tree's few large partitions meant all at once.

**Fix.** Heavy partitions move only by the balancer's pins, as many as the owner's appends call for, and stay where they are. [Relief in proportion](../relief-in-proportion.md) has the numbers and the wrong guesses.

**Tests.** `failures/uneven_owners.rs`, and the balancer's tests of strained and resting owners.

**Cost.** An owner that has recovered stays with less work until another is busy or slow.

# 0.10.0 on separate machines

Each question was written here before its cluster was started. The machines are those of [the earlier runs](separate-machines.md): virtual, on shared hosts, with tunnelled links and stand-in stores.

## The fleet

**The question.** Do 45 machines of four cores take 5M nodes a second in 1,000 trees, and survive the loss and the return of a third of them? No append may wait over 5 s, and no healthy owner may be suspended.
0.9.0 [failed this](separate-machines.md#one-run-of-090). One machine cannot say: it carries a tenth of that rate, has no real partitions, and no host takes its cores from one process alone.

## The brief's tree

**The question.** Does a tree of 30 billion nodes with keys load with the new levels, and is the main job's p99 there within 1.5 times a small tree's? [The last attempt](where-the-time-goes.md) reached half of that size, with the old levels.
One machine cannot say, since the tree takes about 3 TB. That needs 150 stores for their disks alone.

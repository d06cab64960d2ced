# 0.10.0 on separate machines

Each question was written here before its cluster was started. The machines are those of [the earlier runs](separate-machines.md): virtual, on shared hosts, with tunnelled links and stand-in stores.

## The fleet

**The question.** Do 45 machines of four cores take 5M nodes a second in 1,000 trees, and survive the loss and the return of a third of them? No append may wait over 5 s, and no healthy owner may be suspended.
0.9.0 [failed this](separate-machines.md#one-run-of-090). One machine cannot say: it carries a tenth of that rate, has no real partitions, and no host takes its cores from one process alone.

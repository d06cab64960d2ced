# The final design on separate machines

Five targets cannot be measured on one machine, because the load and the stores alone would take its 32 cores. Each question was written here before its cluster was started.

All machines are virtual and have 4 GiB of memory for each core. Their links are tunnels that use the machines' own cores, about 8 ms for a megabyte sent or received, and their processors differ by up to a factor of two.
The stores are stand-ins with S3's latencies. `scripts/machines/run.py` starts every role.

## The fleet

**The question.** Do about 50 machines carry 1,000 uneven trees, 50,000 writers, 5M nodes a second and 2,000 queriers, with a p99 under 1 s for queries and 0.3 s for acknowledgements? Is the bill at most twice that of one tree?
What does the loss of a third of them cost, and their return? One machine has only carried a tenth of that rate, from 3,000 writers.

The target fixes the cluster: 30 ingest, 12 query and 9 compact machines with 4 cores. Twelve generators with 8 cores and twelve stores with 4 are the fewest that should stay under half busy.

## Every shape on nine machines

**The question.** Do three 4-core machines of each role keep 1.5M keyed nodes a second for 12 minutes in every shape, with a flat lag under 30 s and a query p99 under 1 s? On one machine the runs were under two minutes long,
since its disk holds no more, and the lags of `scatter` and `shuffle` were still rising.

Each shape needs the nine machines, two generators, and enough stores for its bytes, at 24 GB each.

## Thirty billion nodes

**The question.** Does one tree take 15M nodes a second with a flat lag until it has 30 billion, and is the main job on it then within twice a small tree's p99, warm and cold?
[A trial](ten-times-the-rate.md) held the rate for 92 s on 30 ingest machines. The tree's 2.7 TB set the number of stores.

With keys, the run would leave too little of the budget for the fleet's faults. So only one node in 10,007 has a key, and 66 stores should hold the 1.2 TB.

## Power loss and partitions

**The question.** Do the promises hold when the stores' and all nodes' machines lose power, and under real partitions? One machine can drop neither unsynced writes nor packets. Twelve small machines are enough.

# Ten times the rate, with the shared log

## The question

What limits the shared log and the levels at 15M keyed nodes a second in one tree?

One machine cannot say. The ingest nodes alone need over 30 cores at that rate, the generators about 20, and the stores move over 3 GB/s. What we fear also grows with the
number of machines: owners' calls for parents, a commit's wait for the slowest of many owners, and jobs that leave most compact machines idle. 0.7.0 took 7.3M of the 15M,
with half of its ingest cores idle and a lag that kept rising.

The smallest cluster that could hold the rate has, by 2.5 µs a node and one core of four for the tunnel, 18 ingest machines with 4 cores. Beside them go 12 compact machines,
6 query machines and 12 generators, and 48 stores with one core. The load lasts about two minutes. A third of the nodes are cut off for part of it, since the run is made anyway.

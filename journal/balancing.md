# Spreading partitions by load, on machines that share hosts

## Time that a host takes

An ingest machine whose host took 39% of its time was full beside idle peers, and no partition moved. The balancer compared CPU time, of which that node used no more than the others.

| measure | why not, or why |
|---|---|
| Its share of its own and the machine's idle time | It sees any neighbour, but on a full machine every node reads as full, even one that is sure of its share and uses little |
| The wait in the run queue | Linux gives it for each thread, and it leaves out the host |
| **CPU time, plus the machine's stolen time for each core** | One line of `/proc/stat`. It does not see neighbours in the same machine |

The first two were reasoned. We cannot make a host take time, so the gain of the third is not measured.

## Healthy nodes that were emptied

In three long runs a healthy node lost all its partitions in the first minute, and stayed idle. Counting stolen time probably made that more likely. In `relay` the other two then took 1.03M nodes/s.

A node's cost is its CPU for each unit of work, and it is smoothed and remembered. While a history was loaded the work was a thirtieth of what followed, in small batches, and only a node that passed 15% was
measured. Its cost was therefore several times too high. When the real load came, its peers got fresh, low costs, and its own made it look overfull. With no work it was never measured again.

| step | result |
|---|---|
| Only a full node loses its last partition, and a cost is forgotten after an hour | Not enough. All nodes are full in a load's first seconds. Five runs had 3 to 5 moves each in four minutes, most of them as the load began, and `relay` lost a node |
| A cost holds only for work within a factor of 2.5, and moves nothing until a second window confirms it. An emptied node is tried again after two minutes for each time that it was slower | No move in the first four minutes of four runs |
| A new tree has as many partitions for each node: 9 for three, where 8 gave two of them an eighth too much | measured with the step before |

| on the same machines | before the last two steps | after |
|---|---|---|
| `relay`, nodes/s | 1.03M | 1.37M |
| `shuffle` | 1.27M | 1.36M |
| keyed `search`, on other machines: retries, acknowledgement p99 | 182, 26 s | 0, 6.5 s |
| `scatter`: retries, acknowledgement p99 | 537, 7.5 s | **8,654, 16 s** |

The refusals that `scatter` logged were `sequence_gap`, and that run had one takeover after its start. Whether the move caused them was not traced. A moved partition leaves its parents' cache behind, and `scatter` has one for every node.

A truly slow node is now relieved after two windows and not one, which is 11 s later.

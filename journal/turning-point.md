# When does a path show where a bug became likely?

## The problem

The [first rule](triage-clients.md#where-did-a-bug-become-likely) took the fork below which crashes lead by most. It was written three times, in Rust, Python
and the page, and only the page's copy had a threshold. Trying it on thin data showed three faults.

- A path to a crash always ends in "1 of 1", which is a lead. So the command line named a place on **every** path.
- `--contains` also filtered the passes away, and then the root had the largest lead: "100% at the root". The tutorial dodged that with a pattern that matched
  the passes too, which should have been the warning.
- It said "from depth d on" and then named a "last fault by then" deeper than d. The fault was the right one. A fork's counts hold for every node down to the
  next fork, so the data gives a range of depths, and the sentence gave only its start.

## The rule

The place stayed; what was missing is a test of whether it means anything. Each rule saw 2,000 made-up paths to a crash, with one run leaving at each fork.
The figures are the share of paths on which it names a place.

| paths | a lead of 1 | a lead of 2 on both sides | likelihood gain over ln 20 | **over ln (20 × forks)** |
|---|---|---|---|---|
| no change; 20 forks, 10% crash | 100% | 12% | 2.9% | 0.4% |
| no change; 100 forks, 30% | 100% | 44% | 6.0% | 0.1% |
| no change; 1,000 forks, 50% | 100% | 92% | 10% | 0.0% |
| from 10% to 90% for the last 3 of 100 forks | 100% | 98% | 85% | 16% |
| the last 5 | 100% | 99.7% | 98% | 70% |
| the last 10 | 100% | 99.9% | 99.9% | 98.5% |

The guess was that the page's rule only had to move to the server. It is wrong on most paths once crashes are common, since a random walk strays further
the longer it is. A fixed bar for the gain also slips as forks are added. The last rule charges for every fork that it could have picked. Neighbouring forks
are far from independent, so it is much stricter than its nominal 5%, and it misses changes that rest on three runs. That was accepted: a wrong depth costs
an engineer a morning, and the cure for a miss is to run more branches, which the message says.

One crash is set aside first, because the path was picked for it. Otherwise 1 of 1 against 0 of a million passes any test. Both of the demo's bugs keep
their places, on 7 and 13 runs.

Taking the fork with the largest gain would have made one rule of two, and would find a rise from 1% to 30%. It was not built: with several changes on a path it
favours the one with the most runs, which is near the root and far from the fault.

## Which kinds does the text narrow?

| option | verdict |
|---|---|
| the first kind, in the API too | changes what 0.3.0's requests count, and the page needs several kinds of crash |
| two calls from each client | two snapshots, and the logic three times again |
| **`of=`, which the command line and Python set to the first kind** | chosen. The server scans one snapshot twice, once for each side, so the selector and the scan are unchanged |

The reply has a turning point for each kind, so that `turning_point(kind)` stays a look-up in both clients.

The page also subtracted a node's own outcomes from its branches' by looking at its row, which a filter had emptied. The tally knows those for free, so forks
now carry them.

# A quick restart of one node after another held all policies

**Found.** A tester of retention, a model, restarted six nodes in 0.8 s, each after all were healthy. Script, and test: `retention/quick_rolling_restart_holds_policies`.

**Cause.** A node was healthy before it had a seat, and only a seated node vouches for the uptime.

**Fix.** `/healthz` waits for the seat, for 8 s at most, since a node that the coordinator cannot call still serves queries.

**Rejected.** Letting a new node inherit another's word. A member that stops tells only the seated ones, so the newcomer could vouch for an uptime that has ended.

**Cost.** A node is healthy a second or two later, since the roster is written once a second at most.

# `--auto-recover` ended its node again and again

- **Found by** a tester of recovery, a model.
- **Showed as** five trees that stayed `corrupt` for minutes, while each ingest node exited every 20 s.
- **Cause.** A node stops when it sees a cut, also its own recovery's. That cut one partition after another, so each life of the node got through one or two.
- **Fix.** The partitions are cut side by side, in two steps. A node that has stopped waits for its recoveries, within the 7 s that it already gave its last requests.
- **Cost.** Such a node exits up to 7 s later. It refuses all calls meanwhile.
- **Test.** The script `recovery/auto_recovery_ends_its_node_again_and_again`, by hand.

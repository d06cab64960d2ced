# The metrics miss a light tree's lag

- **Found by** a developer, a model, who [put a loosened test's demand back](../restored-tests.md).
- **Shows as** a gauge of 0 while the tree's description gives 41 s. The lag of a stuck merge does show.
- **Cause.** An owner tells a compact node of a light log only when its merge is due, which keeps light trees cheap.
- **Not fixed.** An earlier look would cost requests for every light tree, and the alert begins only at 60 s.
- **Test.** `a_running_compact_node_shows_a_light_trees_lag`, which is expected to fail.

# A forgotten connection held a Rust client's append for 30 s

**Found by:** the developer of [the same fix between nodes](forgotten-connections.md), a model.

**How it showed.** The node answered its probes, so the append waited out the whole timeout.

**Cause.** Probes have connections of their own. Python's first attempt already ends after 3 s.

**Fix.** A command's first attempt gets a quarter of the timeout if its node has been quick. After a silence, all idle connections are dropped. The retry also leaves an upload that was forgotten between two nodes.

**Cost.** The wait is still 7.5 s. A batch is sent twice if a quick node suddenly takes longer than that.

**Tests.** `connections_that_a_firewall_has_forgotten_cost_an_append_one_short_attempt`.

**On the way.** TCP keepalive does not run while bytes are unacknowledged, and sees nothing behind a proxy. `100 Continue` would cost every append a write.

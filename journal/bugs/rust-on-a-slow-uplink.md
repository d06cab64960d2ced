# `import` and the Rust writer save nothing on a slow uplink

**Found by:** the tester of the clients, a model.

**How it showed.** At 300 KB/s eight batches shared the link, all failed, and started over together.

**Cause.** Only `overloaded` held later batches back.

**Fix.** A batch that fails after 5 s or more holds them back too, and their deadlines start again while others are saved. `import` and `copy-paths` retry for only 15 s, so they begin with one batch, and add one for each that is saved within 4 s.

**Cost.** An import reaches eight batches in flight after seven are saved.

**Test.** `batches_that_fail_together_on_a_narrow_link_go_one_by_one`; the script `slow_uplink_saves_nothing`.

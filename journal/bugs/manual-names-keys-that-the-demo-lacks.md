# The manual names keys that the demo lacks

**Found by:** a tester of the clients, a model.

**How it showed.** `rootline path demo run-17` failed.

**Cause.** Only the root of the demo had a key.

**Fix.** Each run's last step has one.

**Cost.** None.

**Tests.** The tutorial's test now also runs those examples of the manual.

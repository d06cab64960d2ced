# Futures hang under partial patches of gevent

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** After `patch_all(thread=False)`, `futures.wait` never returned. 0.8.0 ran such programs.

**Cause.** The [new design](../python-under-gevent.md) gave callbacks to the hub once `socket` was patched, but such a program blocks its hub in real locks.

**Fix.** It takes the four patches that 0.8.0 looked for.

**Cost.** With fewer, the waits of the client block the hub, as before.

**Tests.** The script `futures_hang_under_partial_gevent_patches`.

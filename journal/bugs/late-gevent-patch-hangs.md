# gevent's patches after the import hang the writer

**Found by:** the tester of the clients, a model.

**How it showed.** With `gevent.monkey.patch_all()` after `import rootline`, the writer hung and saved nothing.

**Cause.** Its threads became greenlets, but waited on the `SimpleQueue` from before the patches, which blocks them all.

**Fix.** The class is looked up at each wait.

**Cost.** None. gevent still warns that `ssl` was imported before its patches, so HTTPS needs them first.

**Test.** The script `late_gevent_patch_hangs_the_writer`, by hand.

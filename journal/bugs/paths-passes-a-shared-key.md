# `paths --keys` passes a key that several nodes share

**Found by:** a tester of the clients, a model.

**How it showed.** It printed the paths of all of them with status 0, where every other command fails and lists them.

**Cause.** It sent the keys to the API, in which a key stands for all its nodes.

**Fix.** It resolves them in `with_ids`, as the others do.

**Cost.** A look-up before the paths.

**Tests.** The script `paths_with_keys_passes_a_shared_key`.

# A certificate that cannot work is applied

**Found by:** the tester of the front door, a model.

**How it showed.** A renewal put a certificate for another name into the files. Every node took it, appends through other nodes failed, and no metric rose.

**Cause.** Only the key's fit was checked.

**Fix.** A certificate must name the advertised host and be valid now, at a start and at a reread alike. One that is not yet valid is taken once it is, since a failed reread is tried again.

Its chain is not checked against `--tls-ca`: that file says whom this node trusts, and not who trusts this node. A certificate that expires while it is in use raises nothing.

**Cost.** A node whose certificate does not name its advertised host no longer starts. The documents always required that it does.

**Test.** `a_certificate_that_no_caller_would_take_is_not_applied`; the script `unusable_certificate_is_applied`.

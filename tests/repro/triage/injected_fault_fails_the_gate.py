"""A job that follows 0.8.0's manual has crashes of the kind `crash`, and faults of the kinds `inject_disk_error` and
`fault_crash`. Its gate now fails a night without any crash, since it lists the injected faults as new bugs.

Promises T1 and T3, and docs/guides/triage.md#crashes-and-faults: `fault` and `inject` mean a fault.
Cause: the default of `--kinds` went from `crash` to `@crash`, and in `Meaning::of` in crates/protocol/src/meanings.rs any
word for a crash wins over a word for a fault. So `@fault` leaves these kinds out too.
Right: the gate passes. The control gives `--kinds crash`.
"""

from rig_triage import *

site = Site()
site.night("raft-1", ("inject_disk_error", "sda"), ("fault_crash", "node alpha"), ("pass", ""))
code, said = site.gate("raft-1", *(["--kinds", "crash"] if CONTROL else []))
print(said)
verdict(code != 0, f"the gate ends with {code} for a night without a crash")

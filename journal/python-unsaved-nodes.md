# What excuses a Python program's unsaved nodes

## The problem

A program that lost nodes ended with 0 if a call had raised the failure, since its caller then knew. But Python drops many errors: those of destructors, exit hooks, closed generators, cancelled tasks and futures that nobody reads. The client guessed at such places from the stack, by a frame named `__del__` or a `GeneratorExit`. Each fix added a place, and testers found the next: `__del__ = close`, a collected file object, an asynchronous generator, and `pool.submit(w.close)`. The last has nothing on its stack to tell it from a sound program.

## Options

| option | verdict |
|---|---|
| More places | Whether a future will be read is not known when its error is raised |
| A spool on disk | Someone must replay it, and it dies with its container |
| **The program says so, with `abandon()` or a seal** | chosen. It costs a program that handles the error one call |

Only the last was built. Of 528 tests, 9 expected the old rule.

## What followed from it

- **A collected writer prints its loss at once, but the status is decided at the end.** A program can keep `first_id`, let the writer go, and seal later.
- **A sealed writer takes no more nodes.** Otherwise the seal would excuse nodes that were appended after it, silently.
- **A failed callback follows the same rule.** `close` raises `CallbackFailed`, and the same guess decided whether anyone saw that. Trusting every raise would have let a lost hand-over in a destructor end with 0, which 0.9.0 caught.
- **The exit hook tries again after a `close` that timed out.** In an outage that is up to `retry_for` more. If the cluster is back, the nodes are saved and the status is 0.
- **The status is 1 even if the program chose another,** since an exit hook cannot see it.

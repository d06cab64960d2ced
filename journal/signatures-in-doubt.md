# Signatures that split in doubt

## The problem

A reader that did not understand a report gave up in silence. A coarser text remained, and the gate passed a new bug. Three releases had each added readers, and testers, which were models, found sixteen more ways at once.

## The design

The readers stay as they were, since old marks need their answers. [`latest`](../crates/protocol/src/signature/latest/mod.rs) wraps them: it takes envelopes off, finds stacks by their look, hides from the readers what would mislead them, and then adds each stack that their text does not explain.

| option | where it fails |
|---|---|
| A reader for each tool | The next tool |
| A warning if a long body yields no function | The gate still passes |
| Keep all lines that look like frames | Each caller of a bug becomes a bug. The scripts that showed the merges forbid that too |
| Keep the innermost frame that is not a known library's | Built first. Of 152 bugs in 55 forms that it had not seen, it merged 86: it was sure of frames that it had misread, and knew no other language's library |
| **The same, but only for a frame of which nothing is left over, in a known language. Otherwise go on to the callers** | It splits by callers where there are no symbols |

Without symbols, up to 16 frames count. Clang links its interceptors into the program, so the first offset is the same for all overflows through `memcpy`, and nothing shows that it is not the program's.
Of a bare address the last three digits count, since loaders move only whole pages.

## Lines

Two failures in one function can only be told apart by their lines. But a line changes with every edit above it.

| option | where it fails |
|---|---|
| No lines (0.10.0) | The gate passes every second bug of a function that has the same message |
| Lines in the text, and nothing else | Each edit makes old bugs new, and takes their marks away |
| Lines rounded to blocks | Both faults, less often |
| **Lines in the text. A bug that is gone and one that has come nearby are taken for one, and the command says so** | A twin that appears on the night on which the old bug vanishes. An edit gives the same bytes |

The limit of 100 lines is a guess, and was not measured. A column must stay the same, which keeps most twins of Rust, Clang and JavaScript apart even then.

## Marks and baselines of 0.10.0

Any text may now differ, since any report may have been wrapped. So no text is known to be unchanged by its look, as some were in 0.10.0.
The scan instead notes, for each earlier version, whether a crash's new text has words that its old one lacked. If it has none, the bug was only renamed, and a `known` or a pruned baseline holds without the old crashes.

## What was measured

[`reports_of_tools.py`](signatures/reports_of_tools.py) runs real tools: GCC 12 and Clang 14 with sanitizers, libFuzzer, gdb, lldb, Valgrind, glog, Abseil, Boost, and ten other languages.
C++ is built with lines, with names only, and stripped. Each bug has a twin, and runs six times through two callers and two threads. A model wrote the programs and their labels.

| reports | bugs | merged by 0.10.0 | merged now | split by 0.10.0 | split now |
|---|---|---|---|---|---|
| the tools that the steps were written with | 624 | 456 | 44 | 144 | 186 |
| 22 further tools and options, **before** any fix for them | 163 | 106 | 38 | 34 | 30 |
| the same, after fixes | 163 | 106 | 14 | 34 | 25 |
| `harder_reports.py`, in ten wrappings, without pytest | 155 | 8 | 2 | 155 | 5 |
| `real_reports.py` | 41 | 0 | 0 | 1 | 1 |

Only the second row is held out. It says that a new tool still has a fair chance of a merge.

The merges that remain:

| bugs | why |
|---|---|
| two places in a function whose frames have names, and no lines or offsets (gdb, Valgrind and sanitizers without `-g`, glog) | Only the address differs. It changes with every build, and was left out |
| Abseil in libc, `pytest --tb=line` in a library, and code that `-O2` has folded | The reports have no frame that differs |
| Boost below a `die` that never returns | Boost names the next function for that frame |
| two exceptions in one test of GoogleTest or Catch2 | They have one place, and the message is not read |
| two lambdas of GCC on one line | Only their callers differ |

Of the 186 splits, 172 are of stripped programs, which get one text for each way to a bug. Where there are symbols, 14 of 434 bugs split. They have a varying address within libc, two orders of locks under Helgrind, or two sorts of fault for one overflow.

The steps of 0.10.0 give the same 889 texts as its program does for 11,775 reports.

## The cost

In a test build on a busy machine, a short message takes 8 µs for 4 µs, and a report of `real_reports.py` 160 µs for 41 µs. It was not timed in a release build.
The worst of 24 bodies of 250 KB that were made to be slow took 1 s. While a project has marks of 0.10.0, each crash is also grouped by the old steps, and the marked trees are read.

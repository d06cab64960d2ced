"""ThreadSanitizer prints each race of a run, and LeakSanitizer each leak, largest first. Only the first counts, so one old
race at start-up, or one old large leak, lets the gate pass every new one. Go's races are all kept.

Promises T3 and T4.
Cause: `sanitizer` in crates/protocol/src/signature/runtime/native.rs reads the first stack of the first report.
Right: a run that also has a new race or leak fails the gate. In the control the new one is printed first.
"""

from rig_triage import CONTROL, judge, native_frames


def in_order(functions):
    return reversed(functions) if CONTROL else functions


def races(functions, n):
    each = (
        f"{'=' * 18}\nWARNING: ThreadSanitizer: data race (pid=41{n})\n"
        f"  Read of size 8 at 0x55d1{n}040 by thread T2:\n{native_frames([name], n)}\n"
        f"  Previous write of size 8 at 0x55d1{n}040 by thread T1:\n{native_frames([name], n)}\n"
        f"SUMMARY: ThreadSanitizer: data race /src/sim/store.cc:40 in {name}\n{'=' * 18}\n"
        for name in in_order(functions)
    )
    return f"{''.join(each)}ThreadSanitizer: reported {len(functions)} warnings\n"


def leaks(functions, n):
    each = (
        f"Direct leak of {4096 >> at} byte(s) in 1 object(s) allocated from:\n{native_frames([name], n)}\n"
        for at, name in enumerate(in_order(functions))
    )
    return (
        f"\n{'=' * 65}\n==37{n}0==ERROR: LeakSanitizer: detected memory leaks\n\n{''.join(each)}"
        f"SUMMARY: AddressSanitizer: 6144 byte(s) leaked in {len(functions)} allocation(s).\n"
    )


judge(
    [
        ("a second race", races, ["count_calls"], ["count_calls", "commit"]),
        ("a second leak", leaks, ["load_config"], ["load_config", "append_entry"]),
    ]
)

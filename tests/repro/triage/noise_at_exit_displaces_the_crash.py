"""What a runtime prints while a crashed program ends takes the crash's place. One destructor that fails, or one old leak,
gives all of a program's crashes the same signature, and the gate passes every new one.

Promises T3 and T4: a signature keeps the exception's message and function, or the lines that name the failure.
Cause: in crates/protocol/src/signature, `python::exception` takes the last traceback, also below "Exception ignored in".
`native::sanitizer` calls a leak `Fatal`, so `report::of_runtimes` leaves out the log before it.
Right: the crashes stay apart. The control has no such destructor, hook or leak.
"""

from rig_runtimes import output_of
from rig_triage import CONTROL, judge, native_frames

PROGRAM = """
    import atexit

    class Disk:
        def close(self):
            self.file.close()

    def elect():
        raise RuntimeError("two leaders in one term")

    def replay():
        raise KeyError("entries")

    %s
    BUG()
"""


def before_a_leak(line, n):
    leak = (
        f"\n{'=' * 65}\n==37{n}0==ERROR: LeakSanitizer: detected memory leaks\n\n"
        f"Direct leak of 4096 byte(s) in 1 object(s) allocated from:\n{native_frames(['load_config'], n)}\n"
        "SUMMARY: AddressSanitizer: 4096 byte(s) leaked in 1 allocation(s).\n"
    )
    return f"{line}\n{'' if CONTROL else leak}"


def at_exit(statement):
    return output_of(PROGRAM % ("" if CONTROL else statement))


judge(
    [
        ("Python's destructor", at_exit("Disk.__del__ = Disk.close; disk = Disk()"), "elect", "replay"),
        ("Python's exit hook", at_exit("atexit.register(Disk().close)"), "elect", "replay"),
        ("exit(1) under ASan", before_a_leak, "FATAL: lost write", "FATAL: two leaders"),
        (
            "UBSan with ASan",
            before_a_leak,
            "log.c:5:9: runtime error: signed integer overflow: 2147483647 + 1 cannot be represented in type 'int'",
            "vote.c:8:3: runtime error: index 2 out of bounds for type 'int [2]'",
        ),
    ]
)

"""Two bugs that fail inside the same library function get one signature, so `--fail-on new` passes the
second.

Promises T3 and T4: a signature keeps the innermost function that is not of a standard library.
Cause: `is_own` in crates/protocol/src/signature/frames.rs has a short list of names. It lacks libFuzzer's
frames, the sanitizers' helpers, most of Go's standard packages and JavaScript's built-ins, and it never looks
at a frame's file.
Right: two callers in the program are two bugs, and one caller is one bug however it was reached. The control
leaves the library's frames out.
"""

# Open: library frame merges bugs

from rig_triage import CONTROL, asan, go, javascript, judge, libfuzzer

COMMON = "../../../../src/libsanitizer/sanitizer_common/sanitizer_common_interceptors"
ABORT = [
    "__pthread_kill_implementation nptl/pthread_kill.c:43",
    "__GI_raise ../sysdeps/posix/raise.c:26",
    "__GI_abort stdlib/abort.c:79",
]
MEMCMP = [
    (
        "MemcmpInterceptorCommon(void*, int (*)(void const*, void const*, unsigned long), void const*, "
        f"void const*, unsigned long) {COMMON}.inc:860"
    ),
    f"__interceptor_memcmp {COMMON}.inc:892",
]
PRINTF = [f"printf_common {COMMON}_format.inc:553", f"__interceptor_printf {COMMON}.inc:1715"]


def aborts(own, n):
    return asan([own], n) if CONTROL else libfuzzer("deadly signal", "CrashCallback", [*ABORT, own], n)


def in_c(frames):
    return lambda own, n: asan([own] if CONTROL else [*frames, own], n)


def in_go(message, call, file):
    return lambda own, n: go(message, [own], n, [] if CONTROL else [(call, file)])


def in_js(message, built_in):
    return lambda own, n: javascript(message, [own] if CONTROL else [f"{built_in} (<anonymous>)", own], n)


C = "wal::replay(char*)", "lease::renew(char*)"
GO = "main.pickPeer", "main.(*Log).replay"
JS = "readVote", "loadSnapshot"
RANGE = "runtime error: index out of range [7] with length 1"
judge(
    [
        ("abort under libFuzzer", aborts, *C),
        ("memcmp", in_c(MEMCMP), *C),
        ("printf", in_c(PRINTF), *C),
        (
            "strings",
            in_go("strings: negative Repeat count", "strings.Repeat(...)", "strings/strings.go"),
            *GO,
        ),
        ("math/rand", in_go("invalid argument to Intn", "math/rand.Intn(0x0)", "math/rand/rand.go"), *GO),
        ("binary", in_go(RANGE, "encoding/binary.bigEndian.Uint64(...)", "encoding/binary/binary.go"), *GO),
        ("time", in_go("non-positive interval for NewTicker", "time.NewTicker(0x0?)", "time/tick.go"), *GO),
        ("JSON.parse", in_js("SyntaxError: Unexpected end of JSON input", "JSON.parse"), *JS),
        ("reduce", in_js("TypeError: Reduce of empty array with no initial value", "Array.reduce"), *JS),
    ]
)

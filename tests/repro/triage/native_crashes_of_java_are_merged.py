"""Java dies of SIGSEGV in native code, and names the function. All such crashes are one bug, so the gate passes a new one.

Promises T3 and T4: the gate fails for a new bug.
Cause: no reader in crates/protocol/src/signature/runtime knows this report. `log::worst_lines` keeps its heading and the
signal, and not the line below "Problematic frame:".
Right: the gate fails. In the control the signals differ too. The report is that of OpenJDK 17.
"""

from rig_triage import CONTROL, judge


def fatal_error(frame, n):
    signal = "SIGBUS (0x7)" if CONTROL and "free" in frame else "SIGSEGV (0xb)"
    return f"""#
# A fatal error has been detected by the Java Runtime Environment:
#
#  {signal} at pc=0x00007fbf542d2f9{n}, pid=56{n}, tid=57{n}
#
# JRE version: OpenJDK Runtime Environment (17.0.15+6) (build 17.0.15+6-Debian-1deb12u1)
# Java VM: OpenJDK 64-Bit Server VM (17.0.15+6-Debian-1deb12u1, mixed mode, sharing, tiered, g1 gc, linux-amd64)
# Problematic frame:
# {frame}
#
# An error report file with more information is saved as:
# /app/hs_err_pid56{n}.log
#
# If you would like to submit a bug report, please visit:
#   https://bugs.debian.org/openjdk-17
#
"""


OLD, NEW = "V  [libjvm.so+0xed2f94]  Unsafe_PutLong+0x124", "C  [libc.so.6+0x98f0a]  __libc_free+0x1a"
judge([("two functions", fatal_error, OLD, NEW)])

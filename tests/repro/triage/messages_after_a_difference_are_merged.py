"""`unittest` prints an assertion's own message after the difference of its values, and two leaks come from one wrapper of
`malloc`. In both the two failures are one bug, so the gate passes the new one.

Promises T3 and T4: the gate fails for a new bug.
Cause: in crates/protocol/src/signature, a difference passes for the program's state, and the wrapper for the leak's place.
Right: the gate fails. In the control the values are numbers, which have no difference, and the wrapper is inlined.
"""

# Needs: g++

from rig_programs import in_python, with_asan
from rig_triage import CONTROL, judge

TEST = f"""
    import sys, unittest

    class Log(unittest.TestCase):
        def test_replay(self):
            self.assertEqual({"1, 2" if CONTROL else "[1, 2], [1, 3]"}, msg=sys.argv[1])

    unittest.main(argv=["sim"])
"""
LEAKS = f"""
    #include <cstdlib>
    {"#define xmalloc malloc" if CONTROL else "void *xmalloc(size_t size) { return malloc(size); }"}
    void load() {{ for (int at = 0; at < 9; at++) *(volatile char *)xmalloc(64) = 1; }}
    void append() {{ for (int at = 0; at < 9; at++) *(volatile char *)xmalloc(64) = 1; }}
    int main(int, char **words) {{ (*words[1] == 'l' ? load : append)(); }}
"""
judge(
    [
        ("a message after a difference", in_python(TEST), "two leaders", "lost write"),
        ("a wrapper of malloc", with_asan({"sim.cc": LEAKS}), "load", "append"),
    ]
)

"""A program prints its seed, and then dies with one of glibc's messages, or with a message that mentions some level. The
signature is only the first line, so all such failures are one bug.

Promises T3 and T4, and docs/guides/triage.md#signatures: the lines that most surely name a failure count.
Cause: `worst_lines` in crates/protocol/src/signature/log.rs keeps only the first of several plain lines, and `rank` has no
word of "double free" or "stack smashing". It also takes any "level: w..." or "level: n..." for a logger's.
Right: the gate fails. In the control the program prints no seed.
"""

# Needs: gcc

from rig_programs import program
from rig_triage import CONTROL, judge

SOURCE = """
    #include <stdlib.h>
    int main(int count, char **words) {
        char *entry = calloc(1, 64);
        if (*words[1] == 't') free(entry), free(entry);
        else free(entry + 16);
    }
"""
run, seed = program({"sim.c": SOURCE}, "gcc -w -o sim"), "" if CONTROL else "running with seed 7\n"
judge(
    [
        ("glibc", lambda bug, n: seed + run(bug), "twice", "inside"),
        (
            "a level",
            lambda bug, n: f"{seed}assertion failed: {bug} at level=weak\n",
            "lost update",
            "dirty read",
        ),
    ]
)

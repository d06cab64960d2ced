"""Node.js prints an uncaught error whose `name` does not end in "Error", or a thrown text, and the signature has no part
of its message: it is `sim.js:N in check (sim.js)`. So all that one function throws is one bug.

Promises T3 and T4: of a JavaScript exception, a signature keeps the message.
Cause: `heading` in crates/protocol/src/signature/runtime/exceptions.rs knows an exception only by its name's end, and
`log::worst_lines` then takes the first line, which is the file's.
Right: the line above the frames is the message. In the control the names end in "Error".
"""

# Needs: node

import subprocess

from rig_triage import CONTROL, judge

NAME = "UnsafeError" if CONTROL else "Unsafe"


def thrown(value):
    def report(message, n):
        program = f"""
            class {NAME} extends Error {{ name = "{NAME}" }}
            function check(message) {{
                throw {value};
            }}
            check("{message}");
        """
        return subprocess.run(["node"], input=program, capture_output=True, text=True, check=False).stderr

    return report


MESSAGES = "an acknowledged entry is gone", "two leaders in one term"
judge(
    [
        ("a class with a name", thrown(f"new {NAME}(message)"), *MESSAGES),
        ("a text", thrown("new Error(message)" if CONTROL else "message"), *MESSAGES),
    ]
)

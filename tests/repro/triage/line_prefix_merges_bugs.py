"""A trace whose lines have a log's prefix, or are indented, loses its function and often its message.

Promises T3 and T4: a signature keeps each listed language's message and place.
Cause: `function` in crates/protocol/src/signature/frames.rs and the formats in headline.rs match at the start
of a line, and nothing takes off what all the lines begin with.
Right: two bugs stay two behind such a prefix, and one stays one. The control has no prefixes.
"""

# Open: line prefix merges bugs

from rig_triage import CONTROL, asan, go, java, javascript, judge, prefixed, python

NIL = "runtime error: invalid memory address or nil pointer dereference"
FORMATS = {
    "Python": lambda own, n: python("KeyError: 'term'", [own], n),
    "Java": lambda own, n: java("java.lang.NullPointerException", [f"sim.Node.{own}"], n),
    "Go": lambda own, n: go(NIL, [f"main.{own}"], n),
    "JavaScript": lambda own, n: javascript("TypeError: peers is not iterable", [own], n),
    "AddressSanitizer": lambda own, n: asan([f"{own}(char*)"], n),
}
PREFIXES = {
    "a container's name": "sim-{n}  | ",
    "a time": "2027-01-0{n}T02:14:07.11{n}Z ",
    "the journal": "Jan 0{n} 02:14:07 runner sim[41{n}]: ",
    "indented": "    ",
}


def behind(prefix, report):
    return lambda own, n: prefixed("" if CONTROL else prefix.format(n=n), report(own, n))


judge(
    [
        (f"{language}, {name}", behind(prefix, report), "elect", "replay")
        for language, report in FORMATS.items()
        for name, prefix in PREFIXES.items()
    ]
)

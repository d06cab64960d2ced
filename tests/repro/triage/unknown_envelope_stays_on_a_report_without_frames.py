"""A harness logs each line of Erlang's report at the level `info`. Two crashes on different lines become one bug.

triage.md#reports-inside-logs, and promise T3.
Cause: signature/latest/envelope opens an envelope that it does not know only if a line within is surely a frame.
Right: the envelope changes no text. The control has none.
"""

# Open: an unknown envelope around a report without sure frames changes its signature, and may merge bugs

import json

from rig_triage import CONTROL, judge


def erlang(line, n):
    lines = [f"Error in process <0.8{n}.0> with exit value:", f"{{{{badkey,{n}}},", " [{sim,apply,1,"]
    lines += [f'      [{{file,"sim.erl"}},{{line,{line}}}]}}]}}', "done"]
    return "".join((text if CONTROL else json.dumps({"level": "info", "msg": text})) + "\n" for text in lines)


judge([("Erlang", erlang, 3, 4)])

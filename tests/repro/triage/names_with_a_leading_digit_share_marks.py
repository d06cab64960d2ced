"""All trees whose names begin with a digit are one project, so a mark on `2pc-monday` passes a new bug of
`9p-tuesday`.

Promises T8 and T3: a project is the trees whose names begin with the same word.
Cause: `name_of` in crates/engine/src/project.rs gives all such names the project "0". No document says so.
Right: trees with no word in common share no marks and no rules. The control's names begin with letters.
"""

# Open: names with a leading digit share marks

from rig import verdict
from rig_triage import CONTROL, Site

one, other = ("twopc", "ninep") if CONTROL else ("2pc", "9p")
site = Site()
site.night(f"{one}-monday", "deadlock detected")
site.night(f"{other}-monday", "short read")
site.night(f"{other}-tuesday", "short read", "deadlock detected")
print(site.run("mark", f"{one}-monday", site.signature(f"{one}-monday", "deadlock"), "--status", "known")[1])
code, said = site.gate(f"{other}-tuesday", "--against", f"{other}-monday")
print(said)
verdict(code == 0, f"a mark on {one}-monday makes the gate pass a new bug of {other}-tuesday")

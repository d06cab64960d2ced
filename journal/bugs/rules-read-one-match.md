# Rules read only their first match

**Found by** testers of the gate, which were models.

**How it showed.** With `--keep 'HTTP \d+'`, an earlier `HTTP 200` hid a new code. With `--only`, an old invariant hid a new one.

**Cause.** `keep` and `only` used `find`.

**Fix.** They take the set of all matches. Each match of `only` is read by itself.

**Wrong guesses.** That the matches of `only` could be joined into one log. Its reader keeps only the first and the last line.

**Cost.** A pattern that also matches routine lines now splits bugs by those.

**Tests.** `a_rule_takes_all_its_matches_in_any_order`.

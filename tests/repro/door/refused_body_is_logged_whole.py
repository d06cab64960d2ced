"""A script encodes its JSON twice, so the body of its call for rules, a policy or a pruning is one long string. The node refuses
it, and writes all of its 1 MB into the log, in one line.

Promise: S9 (bodies are not logged, though an error may quote a short piece of bad input).
Cause: crates/server/src/routes/bugs.rs, `set_rules`, and routes/retention.rs, `receive`, put serde's message into the error, and that
quotes a string or a field's name in full. telemetry/requests.rs logs the error's message.
Expected: no line of the log holds more than 1,000 bytes of a body. --control sends the same bodies as appends.
"""

# Open: refused body is logged whole

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, word = c.url("query0"), "private "
must(url, "PUT", "/v1/trees/t")
body = json.dumps(json.dumps({"rules": [{"mask": word * 125_000}]})).encode()
calls = [("POST", "nodes")] if CONTROL else [("PUT", "project/rules"), ("PUT", "policy"), ("POST", "prune")]
for method, path in calls:
    assert final(url, method, f"/v1/trees/t/{path}", body)[0] in (400, 413)
assert wait_for(lambda: log_of(c, "query0").count("request refused") >= len(calls), 20)
time.sleep(1)
quoted = [line.count(word) * len(word) for line in log_of(c, "query0").splitlines() if word in line]
verdict(max(quoted, default=0) > 1000, f"lines of the log hold {quoted} bytes of the refused bodies")

"""Fast loggers repeat a field when an entry's own name meets one of the context. `import` keeps the last value and drops the first, without a word.

Promise (cli.md): a file that could mean two things is refused. CSV with two `key` columns is.
Cause: `Fields` in import/source/json.rs is a map, so the check for "two columns" in header.rs never sees the repeat.
Expected: a refusal that names the line and the field, if the two values differ.
"""

from rig_import import *

root = b'{"key":"run-1","kind":"log","body":"boot"}\n'
assert "run-2" in imported("once", root + b'{"key":"run-2","parent_key":"run-1","kind":"put","body":"ok"}\n')
assert not imported("csv", b"key,parent_key,kind,key\nrun-1,,put,user:7\n")
saved = imported(
    "twice", root + b'{"key":"run-2","parent_key":"run-1","kind":"put","key":"user:7","body":"ok"}\n'
)
print(saved and list(saved))
verdict(saved, "of a field that comes twice, the first value is dropped; here a node gets another name")

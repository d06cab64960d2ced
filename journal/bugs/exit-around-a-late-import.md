# `os._exit(work())` loses nodes with status 0

**Found by:** a tester of the clients, a model.

**How it showed.** If `work` first imported the client, 500 of 500 nodes were lost without a word. 0.7.0 saved them.

**Cause.** 0.8.0 [wrapped only names](../python-as-a-guest.md), and Python looks the function up before it evaluates the argument.

**Fix.** [`redirect.py` and `references.py`](early-exit-reference-loses-nodes.md) are back.

**Cost.** The import again changes three function objects of the interpreter. Without `ctypes` this case stays open.

**Tests.** `test_notes.py` and `test_known_issues.py` are back as 0.7.0 had them. The test of what the import replaces now demands that it replaces no name. The script is `exit_around_a_late_import_loses_nodes`.

# The page never opened a path of large nodes

- **Found by** the tester of the clients.
- **Showed as** "The cluster cannot answer now", and 630 MB fetched again and again, for 150 nodes of 700 kB.
- **Cause.** The reply passed Chromium's longest string, and the failure to read it passed for a cut reply. [Save](page-large-path-is-not-saved.md) had a cure of its own.
- **Fix.** That cure is now `PageSize`, which the path's rows, searches and both kinds of Save share. Any other read of a path that passes 500 MB is called too large, and is not fetched again.
- **Not shown.** The search passed its test before too, since the test's small node cuts its pages by its own memory.
- **Cost.** A page that turns out too large wastes up to 32 MB for each step down.
- **Test.** `test_web_large.py`; the script `page_never_opens_a_path_of_snapshots`.

# A close waited long for an owner whose upload hung

**Found by** a tester, a model, who saw 28 s once. A story showed 14 s.

**Cause.** An owner whose commits fail lets itself be fenced after 2 s. It judged that only as the request came, so a commit that was given up later changed nothing.

**Fix.** It keeps looking. The close still waits for the store's deadline, since a fence ends all of that owner's partitions. Takeovers gain the same.

**Test.** `closing::a_close_waits_for_a_hanging_upload_only_until_its_owner_gives_that_up`.

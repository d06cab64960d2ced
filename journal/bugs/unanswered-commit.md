# A large commit whose requests got no reply held up its partition for minutes

- **Found by** the tester of the core, a model.
- **Showed as** 66 s without an append after five lost requests, and 280 s after six. It came with [the fix for a full link](full-link-saves-nothing.md), and was never released.
- **Cause.** Each copy waited until five times the age of the last, since all stayed open and shared the link. Copies also waited for credit, 33 s for a full slot.
- **Fix.** A large commit has one copy at a time. A new one replaces it, and after 3.5 s needs no credit. The wait grows only to 7 s, and later is a quarter of the commit's age.
  A copy that wins quickly no longer counts as a slow commit.
- **Wrong guess.** That replacing a copy is free. With waits that only doubled, a full link carried a third less, probably since a closed connection still sends its buffer.
- **Not done.** Watching an upload's progress: socket buffers and proxies take megabytes at once, so it would not show what has arrived.
- **Cost.** On a link that has just become slow, a commit may share it with its copy from start to end. If the link was slow before, a lost request still costs up to 40 s.
- **Test.** `each_lost_request_of_a_large_commit_costs_at_most_the_stores_deadline`; the script `unanswered_commit_holds_up_its_partition`.

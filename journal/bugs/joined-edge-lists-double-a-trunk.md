# Edge lists that were joined with `cat` doubled the events of their trunk

- **Found by** a tester of the clients, a model, as a lead.
- **Showed as** exit code 0, and each event of the shared nodes twice.
- **Cause.** A repeated header is passed over, and each row is one more event. Only exports were known to hold a node whole.
- **Fix.** A key whose events under one header, or in one list, equal those under another is refused. Saving them once would be a guess: the parts of one table may each hold one of two equal events.
- **What no fix can see.** Files that were joined without their headers have the same bytes as a node whose events came twice.
- **Cost.** Such parts of one table need their further headers removed.
- **Test.** `a_trunk_that_joined_edge_lists_share_is_not_doubled`.
- **The first fix was too narrow,** as a tester of the fixes showed with `joined_lists_double_a_grown_trunk`. A list that begins with all of another is now refused too.

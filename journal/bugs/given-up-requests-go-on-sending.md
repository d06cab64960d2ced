# Requests that were given up went on sending

- **Found by** the core tester, a model.
- **Showed as** a query node that grew by 14 MB/s while the only ingest node was frozen, and as a commit that needs 40 s and was not saved in 330 s, since 13 of its replaced copies shared the link.
- **Cause.** Dropping a request's future does not end its connection. Hyper takes a whole body into its buffer, and flushes that before it closes. The kernel then sends its own megabytes.
  The Rust client had the same mistake. The simulation has no such buffer, so it could not show this.
- **Fix.**
  - A line to another node aborts its connection's task when it is dropped.
  - The Rust client's pool hides that task, so its connections have a switch that an unanswered request turns off.
  - `reqwest` hides the socket too, so the store gets its bodies in pieces of 8 KiB, of which hyper holds 16.
  - All three close with a reset, which empties the kernel's buffer.
- **Cost.** An upload to the store takes a system call for each 128 KiB. One that is given up still needs room in the socket for those last pieces, and keeps its body until then,
  or until TCP gives up after 30 s without progress. Proxies see resets where they saw orderly closes.
- **Tests.** `a_call_that_is_given_up_frees_its_body_although_the_node_is_frozen`, `an_upload_that_is_given_up_sends_no_more`, `an_append_that_is_given_up_sends_no_more`;
  the scripts `frozen_owner_fills_the_forwarders_memory` and `replaced_copies_of_a_commit_fill_the_link`.

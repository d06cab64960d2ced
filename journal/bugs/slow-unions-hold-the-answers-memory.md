# A slowly read union kept other large answers from their memory

- **Found by** a developer, a model, by reading.
- **Showed as** 429 for every count or outcome of over 128 KiB while a client was reading a large union of paths. One that was too old for that waited until its deadline, if a second such union had the turn for large answers.
- **Cause.** A union or an export keeps what it has gathered until its last byte is sent. It took that memory, and that turn, from those of all answers.
- **Fix.** Streams have both for themselves.
- **Cost.** Up to 5% more of a query node's `--memory`, if the largest answers of both sorts are made at once.
- **What is left.** Two slowly read unions of the largest size still keep other large unions waiting or refused. A stream cannot give back what it has not sent, so a cure would cut off a slow reader or pass `--memory`. `large_streams_that_wait_for_their_clients_let_a_third_have_its_turn` is expected to fail.
- **Test.** `large_streams_that_wait_for_their_clients_keep_no_other_answer_from_its_memory`.

# A slow name service kept a node from its seat

- **Found by** the core tester, a model, once and with no script.
- **Showed as** a restarted node without a seat while look-ups took over 2 s. If it was the only ingest node, appends stopped.
- **Cause.** The 2 s for a connection cover the look-up. Its answer came after that, and was thrown away.
- **Fix**, in `transport/names.rs`. A look-up goes on without its caller, and its answer is kept for a minute. It is used only when a later look-up has taken 0.25 s, so a quick answer or refusal is always believed.
- **Rejected on paper.** A longer limit: probes give up after 1 to 4 s anyway. One look-up shared by all callers: a single lost packet would hold them all up for 5 s.
- **Cost.** While look-ups are slow, a call can go to an address that the name had up to a minute ago. Any other life there refuses it.
- **Not covered.** The store's name, which its client looks up.
- **Tests.** `a_slow_look_up_serves_later_calls_and_a_quick_one_is_always_believed`; the script `slow_name_service_gives_no_seat`.

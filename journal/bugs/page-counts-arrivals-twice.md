# The page counts arrivals twice, and omits an event of a new kind

**Found by:** a tester of the clients, a model.

**How it showed.** 1,000 nodes with `crash` and a first `asan` showed as 1,700 new nodes, in the wrong order. A single such node lacked its `asan` event.

**Cause.** A new kind was read apart, and only the 300 listed nodes were known as counted. Those were skipped.

**Fix.** A new kind has all arrivals counted again with all kinds, in one snapshot. Listed rows get their further events and keep their places.

**Cost.** Each new kind of crash reads all arrivals once more.

**Test.** `test_arrivals_with_a_new_kind_of_crash_are_counted_once`, `test_an_arrival_shows_its_event_of_a_new_kind_of_crash`,
`test_the_latest_arrivals_stay_first_when_a_new_kind_comes`.

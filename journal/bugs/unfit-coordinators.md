# A coordinator that is half broken delays takeovers

**Found by** a tester of owners, a model. Scripts: `owners/coordinator_paused_in_spells_delays_takeovers` and `owners/coordinator_whose_store_calls_hang_stops_appends`. In both, appends waited for about 15 s.

**Causes.** Each of the coordinator's own pauses was taken off a dead node's silence, although it heard all the others in between. And a coordinator's progress at the store was held only against its own role, in which it may be alone.

**Fix.** Once a member has been unheard across three pauses while most others answer, the first half second of each further pause counts. A coordinator with no living peer is held against the members of any role. The scripts' waits fell to 2.4 and 3.1 s.

To excuse nothing once the peers have answered would blame a member for one long pause of the coordinator's.

**Cost.** While a lone coordinator stalls, all members probe the store.

**Tests.** `a_coordinator_that_stands_still_in_spells_soon_finds_a_dead_owner` and `a_coordinator_with_no_peer_is_soon_replaced_if_its_writes_hang`.

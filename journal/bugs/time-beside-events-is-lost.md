# A row's own time beside a list of events is lost

**Found by:** the tester of the clients, a model.

**How it showed.** From Parquet it was saved nowhere. From JSON Lines it went to the events without one, so the two files gave different nodes.

**Cause.** A kind or a body beside the list was refused, but a time was not, and each event's cells were written over the row's.

**Fix.** It is refused if an event has a field for a time. Otherwise it goes to the events, as before, in both formats.

**Cost.** One of the two times must be removed from such a file.

**Tests.** `a_time_beside_events_is_theirs_or_is_refused`; the script `time_beside_a_list_of_events_is_lost`.

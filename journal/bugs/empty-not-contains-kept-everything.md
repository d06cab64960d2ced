# An empty `not_contains` kept every event

**Found by:** a tester of load and questions, a model.

**How it showed.** `not_contains=` kept 4 of 4 events, though no body lacks the empty text (`empty_not_contains_keeps_everything`).

**Cause.** The server and the command line took an empty value for an absent one, which is right only for `contains`.

**Fix.** It gets 400. Keeping nothing would be right too, but the likely source is an unset variable, and an empty answer would hide that.

**Cost.** None.

**Test.** `a_question_that_cannot_be_meant_is_refused_by_name`.

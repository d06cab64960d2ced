# A further condition could not name a kind with a colon

**Found by:** a tester of load and questions, a model.

**How it showed.** `also_preceded_by=fault:net` counted 0 where `preceded_by` counted 3 (`kind_with_a_colon_is_miscounted`). The Rust client's structured condition became another question on its way.

**Cause.** `KINDS:TEXT` had no escape.

**Fix.** `\:` and `\\` are escapes in the kinds, and the Rust client writes them. The finder's other idea, to split before undoing the percent-encoding, would break every client that encodes the separating colon, as ours do.

**Cost.** None.

**Test.** `a_further_condition_can_name_a_kind_with_a_colon`.

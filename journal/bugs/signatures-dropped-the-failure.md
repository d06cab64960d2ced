# Signatures dropped the words that name the failure

**Found by:** a tester of triage, a model.

**How it showed.** They lost a message's second line (`message_on_another_line_is_dropped`), exit statuses (`exit_status_is_masked`), JSON's fields and traces (`json_drops_the_field_that_names_the_bug`, `stack_in_json_merges_bugs`), all after 1,024 bytes (`long_text_merges_bugs`), the event's kind (`kinds_of_crashes_share_a_signature`), and what a later `keep` sought (`keep_rule_added_later_does_nothing`).

**Cause.** Each step dropped what it did not know.

**Fix.** A message goes on after a colon. Codes are known by their letters, whatever lies between them. A field such as `data` counts where no other names the failure. A long text keeps a hash of its middle, which is safer than cutting each part. Other kinds than `crash` are in the text. Rules apply as `keep`, `only`, `mask`, whenever they were added.

**Cost.** Many bugs get new signatures, and [their marks follow](../marks-that-follow.md).

**Test.** The reports in `signature/reports/tangled.txt`, and the scripts. The 820 real reports of [the first comparison](../signatures.md) still give 47 signatures for 41 bugs, and join none. Also the tests beside them.

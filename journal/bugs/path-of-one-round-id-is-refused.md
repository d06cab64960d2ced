# The CSV of a lone root was refused if its id ended in zeros

- **Found by** the tester of [the fix that caused it](rounded-ids-merge-a-path.md), a model.
- **Showed as** a refusal of what `path -f csv` had written, for about one root in 300 that has several events.
- **Cause.** One round id in several rows was believed only under a quoted header, which only `export` writes.
- **Fix.** It is believed in a path too. That has one root, and its depths show nodes that were rounded to one.
- **Left.** What `paths` writes for a lone root can still be refused, with the cure in the message. Its bytes are those of several roots that were rounded to one.
- **Test.** The script `path_of_one_round_id_is_refused`.

# A node with a flat `kind` and `body` was saved without its event

- **Found by** a tester of the clients, a model, as a lead, and again by the next.
- **Showed as** 200 for `{"id": "7", "parent": null, "kind": "crash", "body": "disk full"}`, the shape that `import` takes, and for such an Arrow table. The node had no events, for good.
- **Cause.** Unknown fields are ignored unless their spelling is like that of an absent one.
- **Fix.** The same check refuses `kind`, `body` and `body_base64` on a node without `events`. Taking them as an event would have been a second format.
- **Cost.** A program that sends such a field for its own use must now send `events` too, which may be empty.
- **Tests.** `a_mistake_is_named_with_its_place` and `a_wrong_column_or_value_is_named`; the script `flat_rows_are_appended_without_events`.
- **The first fix was too narrow,** as a tester of the fixes showed with `flat_event_beside_empty_events_is_lost`: a record type writes `"events": null`. A body on a node is now refused whatever its events are, so a program must rename such a field of its own.
- **So was the second.** A `kind` without a body was still lost beside `"events": null` (`kind_beside_null_events_is_lost`, by the next tester of the clients). It is now refused in JSON and in each row of Arrow, unless it is null too.
  Beside a list, even an empty one, `kind` is still the sender's own field.

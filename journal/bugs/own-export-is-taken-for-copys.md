# `import` refused an export that had the body `\N`

- **Found by** a tester of the clients, a model.
- **Showed as** a refusal of the CSV of `export` and `path`, if another body had a backslash. Its first advice, `--quoting postgres`, altered both.
- **Cause.** A regression of [the refusal of `COPY`'s escapes](doubled-signs-are-imported.md), which took any bare `\N` for a sign of `COPY`.
- **Fix.** It is no such sign where an export writes it itself: between commas, as a key, a kind or a body. An export that went through `COPY` still shows by its other columns.
- **Cost.** None.
- **Test.** The script `export_with_copys_null_is_refused`.

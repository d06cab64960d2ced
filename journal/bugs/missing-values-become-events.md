# `import` took the missing values of PostgreSQL and R for kinds and bodies

- **Found by** the tester of the clients, a model.
- **Showed as** exit code 0, and events of the kind `\N` or `NA`.
- **Cause.** Such a word was in doubt only if the file also used it for a parent or a time.
- **Fix.** It is also in doubt if it is written unlike text: `\N`, or a bare `NA` or `NULL` under a quoted header. Between tabs, `\b`, `\f` and `\v` now count as possible escapes too.
- **Cost.** Such files need `--null`, or `--quoting postgres`.
- **Test.** The scripts `copys_nulls_become_events` and `missing_values_of_r_become_events`.
- **A tester of the fixes** showed that exports had none of these checks (`exports_nulls_become_events`), and that `--null NA` also emptied the quoted text of R (`null_option_empties_quoted_text`).
  An export is now refused if it has one word both for a parent or a time and as text. A word that `--null` names is refused if it is both bare and quoted, under a quoted header.
- **The next tester of the clients** showed that a key had no such check, so rows without one became one node named `NA` or `\N` (`missing_keys_of_r_merge`). Such a key is refused, and `--null ''` takes it as text.

# `import` took the missing values of PostgreSQL and R for kinds and bodies

- **Found by** the tester of the clients, a model.
- **Showed as** exit code 0, and events of the kind `\N` or `NA`.
- **Cause.** Such a word was in doubt only if the file also used it for a parent or a time.
- **Fix.** It is also in doubt if it is written unlike text: `\N`, or a bare `NA` or `NULL` under a quoted header. Between tabs, `\b`, `\f` and `\v` now count as possible escapes too.
- **Cost.** Such files need `--null`, or `--quoting postgres`.
- **Test.** The scripts `copys_nulls_become_events` and `missing_values_of_r_become_events`.

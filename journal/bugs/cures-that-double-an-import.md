# Two cures that `import` and the changelog named doubled a tree

- **Found by** a tester of the fixes, a model.
- **`--quoting spark`** saved a file again if a quoted cell had a backslash before a line end. The reading without that option was rebuilt from the parsed cell, which had lost the backslash. It is now cut from the bytes as written.
- **"Write the column as integers"** holds for times. Keys such as `2.5e+04` became other keys. The changelog now names JSON Lines and Parquet, which keep them as text.
- **Seen once, with no script.** A tree still doubles if one option is replaced by another (`--null '\N'` by `--quoting postgres`, `--null NA` by `--null ''`), or if `--quoting none` splits lines that quotes had joined.
- **Tests.** `clients/escaped_line_end_doubles_an_import`, `clients/changelogs_integers_double_an_import`. Both need a build of 0.5.1.

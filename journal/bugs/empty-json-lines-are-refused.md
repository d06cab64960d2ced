# `import` refuses the JSON Lines export of an empty tree

**Found by:** a tester of the clients, a model.

**How it showed.** "it is empty", with status 1. A quiet night's `export --since` gave the same.

**Cause.** Such a file has no bytes, and the format is told from the bytes.

**Fix.** A file that is named as JSON Lines may be empty.

**Cost.** Empty standard input is still refused, since it is what a failed command leaves in a pipe.

**Tests.** `an_empty_trees_export_is_imported_in_every_format_but_no_other_empty_input`.

**On the way.** Writing a blank line instead would break readers that parse each line.

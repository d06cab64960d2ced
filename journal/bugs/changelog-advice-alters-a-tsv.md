# The changelog's option altered a file between tabs

- **Found by** a tester of the clients, a model.
- **Showed as** exit code 0, JSON bodies with doubled quotes, and every node twice, for a file of pandas with `C:\build` in a cell.
- **Cause.** The upgrade table gave `--quoting none` for two kinds of file. It reads a file as 0.6.0 did only if no cell is quoted.
- **Fix.** The table gives `--quoting double` for backslashes, and says when no option reads as before. A tree that has the file [refuses it](advice-doubles-an-import.md) with `--quoting none`.
- **Cost.** None.
- **Test.** The script `changelogs_option_alters_a_tsv`, which takes the option from the changelog.

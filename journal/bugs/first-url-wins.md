# A `--url` before the command beats one after it

**Found by:** a second tester of the clients, a model.

**How it showed.** With an alias that gives production's URL, `drop --url STAGING` dropped the tree in production.

**Cause.** The option before the command won, since one after it could not be told from the default.

**Fix.** `--url` or `--token` in both places is bad usage. Letting the later one win would send the alias's token to the other cluster.

**Cost.** None.

**Test.** `an_option_both_before_and_after_the_command_is_bad_usage`; the script `first_url_wins_and_drops_the_wrong_tree`.

# The page spells out part of an emoji

**Found by:** an earlier tester of the clients' fixes, a model.

**How it showed.** A warning sign was followed by `\ufe0f`.

**Cause.** Every selector and joiner counted as invisible.

**Fix.** A sequence that Unicode lists as an emoji is left whole. Stray ones are still spelled out.

**Cost.** None.

**Test.** `test_an_emoji_is_drawn_whole_and_a_stray_selector_is_not`.

# A `(str, Enum)` is stored by value and sought by name

**Found by:** the tester of the clients, a model.

**How it showed.** `contains`, `regex` and `find_key` gave empty answers for values that were stored.

**Cause.** `urlencode` and `str` give a member's name.

**Fix.** A parameter is sent as its own UTF-8. Keys, kinds, a tree's name and headers become plain `str` where they come in.

**Cost.** None.

**Test.** `test_a_member_of_an_enum_is_its_text`; the script `str_enum_finds_nothing`.

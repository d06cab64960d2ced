# Signatures took the wrong frame

**Found by:** a tester of triage, a model.

**How it showed.** Bugs were placed in a library (`library_frame_merges_bugs`, `full_rust_backtrace_merges_bugs`), a launcher (`installed_package_merges_bugs`), a caller (`own_function_is_taken_for_a_library`), a return type (`return_type_is_taken_for_the_function`), a like-named place (`like_named_places_merge_bugs`), or nowhere (`rust_library_message_merges_bugs`).

**Cause.** One parser and one list of names served six languages, and never looked at a frame's file.

**Fix.** Each runtime has its own reader. A bare name comes with its module or file. Nothing tells an installed program from its library, so the text has the innermost function of each package. Rust's frames say whether a library raised the panic.

**Cost.** Many bugs get new signatures, and [their marks follow](../marks-that-follow.md).

**Test.** The reports in `signature/reports/tangled.txt`, and the scripts. The 820 real reports of [the first comparison](../signatures.md) still give 47 signatures for 41 bugs, and join none.

# A pattern in a union's body freezes the node

**Found by:** the tester of the questions, a model.

**How it showed.** Eight unions with a slow pattern in the body stopped appends, plain paths and `/healthz`, and the node was suspended.

**Cause.** Whether to parse on the I/O threads was decided by the query string's length alone.

**Fix.** The body is first turned into leaves and a query string, off the I/O threads. That string then takes the [same way](abandoned-patterns-stop-appends.md) as any other.

**Cost.** A union changes threads once more.

**Test.** `a_pattern_in_a_unions_body_is_compiled_off_the_io_threads`; the script `regex_in_union_body_freezes_node`.

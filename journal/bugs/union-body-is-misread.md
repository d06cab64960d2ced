# A union's body is misread

**Found by:** the tester of the front door, a model.

**How it showed.** `"contains": ["disk", "panic"]` got 200 and no nodes. Of a field that came twice, the first was dropped.

**Cause.** The body was read into a map, and a value of any type was turned into the text of a query string.

**Fix.** Each field has its types, and any other value or a repeated name gets 400. Two more ways to misread were found on the way: a kind with a comma in a list became two kinds, and a field's name was not escaped, so `"last=1&kinds"` became two parameters.

**Cost.** A number or a boolean as `contains` or `regex` is refused; it was searched for in JSON's spelling, which is not always the sender's.

**Test.** `a_unions_body_that_could_be_misread_is_refused_by_name`; the script `union_body_is_misread`.

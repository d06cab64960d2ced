# Keys that a spreadsheet has cut to 15 digits merge

**Found by:** the tester of the clients, a model.

**How it showed.** 21 nodes with keys of 19 digits became 2.

**Cause.** [Zeros in place of digits](rounded-ids-merge-a-path.md) were looked for only in an export's ids.

**Fix.** A CSV edge list is refused if no numeric key has over 15 digits before its zeros, and those with exactly 15 have four zeros between them.

**Cost.** A sound file meets that about once in 10,000 times if it has very few keys, or always if its keys have just 15 digits by design; it imports as JSON Lines or Parquet.
The rule for ids would have refused keys that are milliseconds counted in nanoseconds. So rounding is missed where every key's 15th digit is a zero as well.

**Tests.** `keys_with_just_a_spreadsheets_digits_are_refused`; the script `rounded_keys_of_an_edge_list_merge`.

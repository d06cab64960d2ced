# pandas refuses an added or changed `time` or `parent`

**Found by:** a tester of the clients, a model.

**How it showed.** `to_pandas` raised for events whose `time` had been cast to a timestamp.

**Cause.** The metadata named `Int64` and `UInt64`, which convert only integers, and also for absent columns.

**Fix.** It names only columns that are there, and first the client's own conversion, which takes any type. pandas's dtype follows, for a reader without the
client.

**Cost.** Such a reader still refuses a file in which one of those columns has changed its type. The order of the two entries was checked in pyarrow 27's source
only.

**Test.** `test_pandas_takes_a_changed_column_as_from_any_table`, `test_a_file_keeps_its_flat_numbers_in_pandas_without_the_client`; the script
`changed_time_column_fails_in_pandas`.

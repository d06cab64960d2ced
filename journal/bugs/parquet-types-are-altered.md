# `import` altered five kinds of Parquet values

- **Found by** the tester of the clients, a model.
- **Showed as** exit code 0 with an INTERVAL without its months, a nested UUID as bytes or without hyphens, an error message in place of an infinite time inside a body, a pandas period as seconds, and no times where a frame had NaN among its attributes.
- **Cause.** The library drops the months, and writes its errors into JSON. Only flat UUIDs were converted. A period is a plain integer in Parquet. NaN made the metadata unreadable, which passed for none.
- **Fix.** Each is refused, with its cure. Converting a nested UUID was rejected: a file that an earlier release imported would get another stream, and be saved twice.
- **Cost.** Such columns need a cast, also an INTERVAL with no months.
- **Test.** The scripts `parquet_interval_loses_its_months`, `uuids_in_a_list_of_events_are_garbled`, `parquet_body_holds_an_error_message` and `pandas_times_are_misread_from_parquet`.
- **A regression,** found by a tester of the fixes: such a field of an event was refused even if `--columns` skipped it. It is now passed over.

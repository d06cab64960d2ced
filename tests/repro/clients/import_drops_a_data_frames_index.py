"""A data frame of events is indexed by their times, and saved with `to_csv` or `to_parquet`. The index has no name.

`import` exits with 0, and no event has a time, for good. Under any name, that column would have had the file refused.

Promise: I14 (cli.md: a file with "further columns" is refused; only "a data frame's row numbers are left out").
Cause: crates/cli/src/import/source/header.rs, `refuse_unknown`, skips a column for its name alone (none, `Unnamed: 0` or
`__index_level_0__`), and nothing checks that it holds row numbers.
Expected: the file is refused, as one with a further column.
--control: the index is named `when`.
"""

import pandas
import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
times = pandas.DatetimeIndex(
    ["2026-03-01 10:00", "2026-03-01 10:05"], name="when" if "--control" in sys.argv else None
)
frame = pandas.DataFrame(
    {"key": ["a", "b"], "parent_key": [None, "a"], "kind": "log", "body": "step"}, index=times
)
for format, save in (("csv", frame.to_csv), ("parquet", frame.to_parquet)):
    save(f"{c.dir}/events")
    code, said = run("import", format, f"{c.dir}/events", "--time-unit", "ms", "--url", url)
    print(format, code, said)
    bad += [format] * (
        not code and rootline.events(rootline.Client(url).tree(format).path("b"))["time"].null_count > 0
    )
verdict(bad, "the events' times were left out unasked, from " + " and ".join(bad))

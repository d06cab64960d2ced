"""pandas saves its times to Parquet as periods, or as an evenly spaced index of a frame that has NaN among its attributes.

Promise: I12 and I14 (a time is stored as it is, or the file is refused).
Cause: a period's number was taken for seconds, and metadata with NaN in it for none.
Expected: both files are refused.
"""

import pandas as pd
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
rows = pd.DataFrame({"key": ["a", "b"], "parent_key": [None, "a"], "kind": "log"})
periods = rows.assign(time=pd.period_range("2026-03-01", periods=2, freq="D"))
indexed = rows.set_axis(pd.RangeIndex(100, 120, 10, name="time"))
indexed.attrs["score"] = float("nan")
accepted = []
for name, frame, cause in (("periods", periods, "period"), ("indexed", indexed, "metadata")):
    frame.to_parquet(file := f"{c.dir}/file.parquet")
    code, said = run("import", name, file, "--time-unit", "s", "--url", c.url("query0"))
    print(code, said)
    assert not code or cause in said
    accepted += [name] * (not code)
verdict(accepted, f"the times of {accepted} were altered or left out")

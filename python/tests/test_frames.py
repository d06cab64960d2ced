"""The answers of SQL keep their 64-bit numbers in pandas."""

from typing import Any

import pyarrow as pa
import pytest

from rootline import Tree, frames

LARGE = 2**62 + 1


def test_any_column_of_large_numbers_with_a_null_stays_exact() -> None:
    numbers = [LARGE, None]
    columns: dict[str, Any] = {
        "up": pa.array(numbers, pa.uint64()),
        "at": pa.array(numbers, pa.int64()),
        "list": pa.array([numbers, None]),
        "count": pa.array([1, 2]),
    }
    frame = frames.kept_exact(pa.table(columns)).to_pandas()
    assert [int(each) for each in (frame["up"][0], frame["at"][0], frame["list"][0][0])] == [LARGE] * 3
    assert frame["count"].dtype == "int64"


@pytest.mark.usefixtures("has_sql")
def test_the_parents_of_sql_stay_exact(tree: Tree) -> None:
    with tree.writer() as writer:
        ids = [writer.append(None)]
        for _ in range(3):
            ids.append(writer.append(ids[-1]))
    parents = tree.sql("SELECT parent AS up FROM nodes ORDER BY id").to_pandas()["up"].dropna()
    assert [int(each) for each in parents] == ids[:3]

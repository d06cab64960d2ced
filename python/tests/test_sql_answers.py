"""SQL gives the rows that DuckDB gives. Whatever a query may use, these tests use too."""

import re
from collections.abc import Callable
from pathlib import Path

import pytest
from cluster import REPOSITORY, Cluster
from sql_answers.draw import Draw, Query
from sql_answers.twins import Twins

pytestmark = pytest.mark.usefixtures("has_sql")


@pytest.fixture(scope="module")
def twins(cluster: Cluster) -> Twins:
    return Twins(cluster.url, "twins", size=40, seed=1)


def written(twins: Twins) -> list[Query]:
    lines = (Path(__file__).parent / "sql_answers/written.sql").read_text().splitlines()
    texts = [re.sub(r"\bID\b", str(twins.ids[20]), line) for line in lines if line[:2] not in ("", "--")]
    return [Query.of(text, is_ordered=text.endswith(";")) for text in texts]


def every_form(twins: Twins) -> list[Query]:
    return list(Draw(0, twins.ids).every_form())


def drawn(twins: Twins) -> list[Query]:
    return [Draw(seed, twins.ids).query() for seed in range(250)]


@pytest.mark.parametrize("queries", [written, every_form, drawn])
def test_sql_gives_the_rows_that_duckdb_gives(twins: Twins, queries: Callable[[Twins], list[Query]]) -> None:
    verdicts = [(query.ours, twins.judge(query)) for query in queries(twins)]
    others = [(text, verdict) for text, verdict in verdicts if verdict.outcome != "same"]
    # The size of a drawn query's answer depends on the order of the ids, which differs between runs.
    too_large = [other for other in others if other[1].remark == "too many rows"]
    assert len(too_large) <= len(verdicts) // 50
    assert others == too_large, "\n".join(f"{text}\n    {verdict}" for text, verdict in others)


def test_each_function_is_compared_and_is_in_the_guide(twins: Twins) -> None:
    source = (REPOSITORY / "crates/sql/src/bind/functions.rs").read_text()
    allowed = set(source.split('"')[1].split())
    compared = " ".join(query.ours for query in written(twins) + every_form(twins))
    assert not allowed - set(re.findall(r"\w+(?=\()|current_\w+", compared))
    guide = (REPOSITORY / "docs/guides/sql.md").read_text().split("### Functions")[1].split("\n#")[0]
    assert set(re.findall(r"\w+", " ".join(re.findall(r"(?m)\| `(.*)` \|$", guide)))) == allowed

"""SQL from Python and in the web page. Each recipe of the guide is checked against a plain walk."""

import json
import os
import random
import re
import subprocess
import sys
import time
import warnings
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import combinations, islice
from pathlib import Path
from typing import Any

import pytest
import urllib3
from browsing import Visit
from cluster import REPOSITORY, Cluster, cluster_up, program
from playwright.sync_api import expect
from proxy import Answer, Call, Proxy
from test_examples import blocks, run

import rootline

pytestmark = pytest.mark.usefixtures("has_sql")

GUIDE = (REPOSITORY / "docs/guides/sql.md").read_text()
RECIPES = dict(re.findall(r"(?s)### ([^\n]*)\n.*?```sql\n(.*?)```", GUIDE))


@dataclass(frozen=True)
class Step:
    id: int
    parent: int | None
    depth: int
    kind: str
    body: str

    def __getitem__(self, field: str) -> Any:
        return json.loads(self.body).get(field) if self.kind == "fault" else None


class Campaign:
    def __init__(self, tree: rootline.Tree) -> None:
        self.tree = tree
        self.steps: dict[int, Step] = {}
        for node in tree.export().read_all().to_pylist():
            (event,) = node["events"] or [{"kind": "", "body": b""}]
            step = Step(node["id"], node["parent"], node["depth"], event["kind"], event["body"].decode())
            self.steps[step.id] = step
        self.crashes = self.all("crash")
        #: It stands in for the id in the guide, and has faults above it and many runs below.
        self.middle = list(self.upwards(max(self.crashes, key=lambda crash: crash.depth)))[-100]

    def all(self, *kinds: str) -> list[Step]:
        return [step for step in self.steps.values() if step.kind in kinds]

    def upwards(self, step: Step, *kinds: str) -> Iterator[Step]:
        while True:
            if not kinds or step.kind in kinds:
                yield step
            if step.parent is None:
                return
            step = self.steps[step.parent]

    def last_faults(self, crash: Step, count: int) -> list[str]:
        return [fault["type"] for fault in islice(self.upwards(crash, "fault"), count)][::-1]

    def active(self, crash: Step, start: str, end: str) -> int:
        faults = [fault for fault in self.upwards(crash, "fault") if fault["type"] in (start, end)]
        return list({fault["target"]: fault["type"] for fault in reversed(faults)}.values()).count(start)

    def crashes_with(self, holds: Callable[[Step], object]) -> list[tuple[int]]:
        found = [(crash.id,) for crash in self.crashes if holds(crash)]
        assert len(found) < len(self.crashes)
        return found


def shortest(c: Campaign) -> Iterator[tuple[object, ...]]:
    for body, count in Counter(crash.body for crash in c.crashes).items():
        yield body, count, *min((crash.depth, crash.id) for crash in c.crashes if crash.body == body)


def never_tried(c: Campaign) -> set[tuple[str, str]]:
    def name(fault: Step) -> str:
        return f"{fault['type']} {fault['target']}"

    tried = {
        (min(name(fault), name(other)), max(name(fault), name(other)))
        for fault in c.all("fault")
        for other in islice(c.upwards(fault), 4)
        if other.kind == "fault"
    }
    return set(combinations(sorted(set(map(name, c.all("fault")))), 2)) - tried


def shares(c: Campaign) -> list[tuple[str, float]]:
    below, by_type = defaultdict(list), defaultdict(list)
    for ending in c.all("crash", "pass"):
        for fault in c.upwards(ending, "fault"):
            below[fault].append(ending.kind == "crash")
    for fault, endings in below.items():
        by_type[fault["type"]].append(sum(endings) / len(endings))
    return [(name, sum(each) / len(each)) for name, each in by_type.items()]


WALKS: dict[str, Callable[[Campaign], Iterable[tuple[object, ...]]]] = {
    "Faults by a field of their JSON": lambda c: Counter(fault["type"] for fault in c.all("fault")).items(),
    "The shortest reproduction of each crash": shortest,
    "The faults on one path": lambda c: [
        (fault.depth, fault["type"], str(fault["target"])) for fault in c.upwards(c.middle, "fault")
    ],
    "How the runs below a node ended": lambda c: Counter(
        ending.kind for ending in c.all("crash", "pass") if c.middle in c.upwards(ending)
    ).items(),
    "The last fault before each crash": lambda c: [
        (crash.id, next(iter(c.last_faults(crash, 1)), None)) for crash in c.crashes
    ],
    "Crashes within 200 steps of a very slow disk": lambda c: c.crashes_with(
        lambda crash: any((step["ms"] or 0) > 2000 for step in islice(c.upwards(crash), 201))
    ),
    "Crashes after a snapshot, with no election between": lambda c: c.crashes_with(
        lambda crash: next(c.upwards(crash, "snapshot", "election"), crash).kind == "snapshot"
    ),
    "Crashes while a member is paused": lambda c: c.crashes_with(
        lambda crash: c.active(crash, "pause", "resume")
    ),
    "Crashes by the number of links that were cut": lambda c: Counter(
        c.active(crash, "cut", "heal") for crash in c.crashes
    ).items(),
    "The most common last three faults before a crash": lambda c: [
        (list(faults) or None, count)
        for faults, count in Counter(tuple(c.last_faults(crash, 3)) for crash in c.crashes).items()
    ],
    "Pairs of faults that were never tried within three steps": never_tried,
    "The share of crashes below each type of fault": shares,
}


@pytest.fixture(scope="module")
def campaign(cluster: Cluster, client: rootline.Client, tmp_path_factory: pytest.TempPathFactory) -> Campaign:
    """As the guide's first commands make it."""
    folder = tmp_path_factory.mktemp("sql")
    (folder / "python").symlink_to(REPOSITORY / "python")
    path = f"{program().parent}:{Path(sys.executable).parent}:{os.environ['PATH']}"
    env = {**os.environ, "ROOTLINE_URL": cluster.url, "PATH": path}
    script = ["bash", "-euo", "pipefail", "-c", *blocks("guides/sql.md", "sh")]
    printed = subprocess.check_output(script, env=env, cwd=folder, text=True, timeout=300)
    assert printed.split()[:3] == ["kind", "events", "log"]
    assert (folder / "crashes.parquet").exists()
    assert run(cluster, "-c", "\n".join([*blocks("guides/sql.md", "python"), "print(len(table))"])) == "3\n"
    return Campaign(client.tree("raft"))


@pytest.mark.parametrize("title", sorted({*RECIPES, *WALKS}))
def test_a_recipe_agrees_with_a_plain_walk(campaign: Campaign, title: str) -> None:
    def lines(rows: Iterable[Iterable[object]]) -> list[str]:
        return sorted(str([round(v, 9) if isinstance(v, float) else v for v in row]) for row in rows)

    table = campaign.tree.sql(re.sub(r"\d{19}", str(campaign.middle.id), RECIPES[title]))
    assert len(table) > 1
    assert lines(row.values() for row in table.to_pylist()) == lines(WALKS[title](campaign))


def test_mistakes_and_prunings_are_pointed_out(client: rootline.Client, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        root = w.append(None, [("log", "boot")])
        w.append(root, [("pass", "")])
        crash = w.append(root, [("crash", "oops")])
    with pytest.raises(rootline.BadRequest) as refusal:
        tree.sql("SELECT * FROM evnts")
    assert f"error: {refusal.value}" in GUIDE
    with pytest.warns(rootline.UnknownKindWarning, match="did you mean 'crash'"):
        assert tree.sql("SELECT id FROM events WHERE kind = 'crsh'").column_names == ["id"]
    for query in [
        "SELECT count(*) FILTER (WHERE kind = 'crsh') FROM events",
        "SELECT id FROM path_to(ID) WHERE kind <> 'crsh'".replace("ID", str(crash)),
        "SELECT id FROM (SELECT id, seq, kind AS k FROM events) QUALIFY lag(k) OVER path IN ('log', 'crsh')",
    ]:
        with pytest.warns(rootline.UnknownKindWarning, match="did you mean 'crash'"):
            tree.sql(query)
    assert len(tree.sql("SELECT id FROM (SELECT id, body AS kind FROM events) WHERE kind = 'oops'")) == 1
    client.close_tree(tree.name)
    client.prune_tree(tree.name, keep="crash")
    assert tree.sql("SELECT id FROM events WHERE kind = 'crash'")["id"].to_pylist() == [crash]
    with warnings.catch_warnings(action="error"):
        tree.sql("SELECT count(*) FILTER (WHERE kind <> 'pass') FROM events WHERE kind = 'crash'")
    with pytest.warns(rootline.ThinnedWarning):
        assert len(tree.sql("SELECT id FROM nodes")) == 2


def test_an_answer_that_lacks_its_end_is_asked_for_again(campaign: Campaign, proxy: Proxy) -> None:
    cuts = [8, 100]

    def cut_short(call: Call) -> Answer:
        answer = call.forward()
        return replace(answer, body=answer.body[: -cuts.pop()]) if cuts else answer

    proxy.rule = cut_short
    assert len(rootline.Client(proxy.url).tree("raft").sql("SELECT id FROM nodes")) == len(campaign.steps)
    assert not cuts


def test_the_page_runs_a_query_and_links_its_ids(visit: Visit, tree: rootline.Tree) -> None:
    with tree.writer() as w:
        crash = w.append(w.append(None), [("crash", "<b>bold</b>", 2**63 - 1)])
    page = visit(tree.name)
    page.locator("#tab-sql").click()
    page.locator("#sql").fill("SELECT nope FROM events")
    page.get_by_role("button", name="Run").click()
    expect(page.get_by_role("alert")).to_contain_text("line 1, column 8")

    page.locator("#sql").fill(
        "SELECT id, body, time, key, row_number() OVER () AS n\nFROM events WHERE depth "
    )
    page.locator("#sql").press_sequentially("/ 1 = 1")
    page.keyboard.press("Control+Enter")
    cells = [str(crash), "<b>bold</b>", str(2**63 - 1), "null", "1"]
    expect(page.locator("td")).to_have_text(cells)
    page.reload()
    page.locator("td a").click()
    page.wait_for_url(f"**/path/{crash}*")
    page.go_back()
    expect(page.locator("td")).to_have_text(cells)


def test_another_node_takes_the_steps_of_a_large_scan(tmp_path: Path) -> None:
    dice = random.Random(1)
    bodies = [
        json.dumps({"n": dice.randrange(7), "noise": dice.randbytes(4000).hex()}) for _ in range(30_000)
    ]
    with cluster_up(tmp_path) as cluster:
        tree, parent = rootline.Client(cluster.url).create_tree("large", partitions=8), None
        for first in range(0, len(bodies), 3000):
            with tree.writer() as w:
                for body in bodies[first : first + 3000]:
                    parent = w.append(parent, [("fault", body)])
        while tree.describe().merge_lag_s:
            time.sleep(0.2)

        def parts_of_helpers() -> int:
            metrics = urllib3.request("GET", f"{cluster.url}/metrics").data.decode()
            return sum(map(int, re.findall(r'scan_parts_total\{by="helper"\} (\d+)', metrics)))

        fields = [str(json.loads(body)["n"]) for body in bodies]
        depths = {
            field: [depth for depth, its in enumerate(fields) if its == field]
            for field in sorted(set(fields))
        }
        for query, expected in {
            "SELECT body->>'n', count(*), sum(depth) FROM events GROUP BY 1 ORDER BY 1": [
                (field, len(some), sum(some)) for field, some in depths.items()
            ],
            "SELECT depth FROM events WHERE body->>'n' = '3' ORDER BY depth DESC LIMIT 2": [
                (depth,) for depth in depths["3"][:-3:-1]
            ],
            "SELECT sum(depth * 2 - 1), avg(depth), count(id / 1) FROM events WHERE body ~ '\": 3,'": [
                (
                    2 * sum(depths["3"]) - len(depths["3"]),
                    sum(depths["3"]) / len(depths["3"]),
                    len(depths["3"]),
                )
            ],
            "WITH RECURSIVE r AS (SELECT body->>'n' AS n FROM events UNION SELECT '0' FROM r) "
            "SELECT n, (SELECT max(depth) FROM events WHERE body->>'n' = n) FROM r ORDER BY 1": [
                (field, max(some)) for field, some in depths.items()
            ],
            "SELECT max(n) FROM (SELECT count(*) OVER path AS n FROM events WHERE body->>'n' = '3')": [
                (len(depths["3"]),)
            ],
        }.items():
            # The node that is asked may be done before the other is ready.
            before, deadline = parts_of_helpers(), time.monotonic() + 60
            while parts_of_helpers() == before:
                assert time.monotonic() < deadline, f"no node helps with {query}"
                assert [tuple(row.values()) for row in tree.sql(query).to_pylist()] == expected

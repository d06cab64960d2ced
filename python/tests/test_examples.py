import json
import os
import re
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import Any

import duckdb
import pytest
from cluster import REPOSITORY, Cluster, program

import rootline


def run(cluster: Cluster, *arguments: str) -> str:
    env = {**os.environ, "ROOTLINE_URL": cluster.url}
    return subprocess.check_output(
        [sys.executable, "-W", "error", *arguments], env=env, text=True, timeout=120
    )


def test_the_example_finds_both_bugs_and_their_causes(cluster: Cluster) -> None:
    report = run(cluster, str(REPOSITORY / "python/examples/find_and_triage.py"))
    summary, *bugs = report.split("\n\n")
    assert summary.endswith("are 2 bugs.")
    for message, cause in (("an item is lost", "resize"), ("items are out of order", "restart")):
        (bug,) = (bug for bug in bugs if bug.startswith(message))
        assert re.search(rf"has (\d+) steps.*\n +\1  crash  {message}\n", bug, re.DOTALL), report
        assert [line.split()[0] for line in re.findall(r"steps of: (.*)", bug)] == [cause], report


def blocks(page: str, language: str) -> list[str]:
    return re.findall(rf"```{language}\n(.*?)```", (REPOSITORY / "docs" / page).read_text(), re.DOTALL)


@pytest.mark.usefixtures("has_sql")
def test_the_tutorial_runs_and_its_sql_agrees(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    start, *commands = blocks("start/tutorial.md", "sh")
    assert start.startswith("rootline up")
    env = {**os.environ, "ROOTLINE_URL": cluster.url, "PATH": f"{program().parent}:{os.environ['PATH']}"}
    script = ["bash", "-euo", "pipefail", "-c", "\n".join(commands)]
    printed = subprocess.check_output(script, env=env, text=True, timeout=300)
    prose = re.sub(r"(?s)```.*?```", "", (REPOSITORY / "docs/start/tutorial.md").read_text())
    shown = re.findall(r"(?m)(?:^    .*\n+)+", prose)
    printed, *shown = (" ".join(re.sub(r"\b\d{10,}\b", "ID", text).split()) for text in [printed, *shown])
    assert len(shown) == 3
    assert all(output in printed for output in shown), printed

    tree = rootline.Client(cluster.url).tree("demo")
    assert [bug.text[:13] for bug in tree.bugs(hide="known").bugs] == ["torn snapshot"]
    assert rootline.Client(cluster.url).tree("open-bugs").counts("crash").total == 1
    bugs = tree.counts("crash", group_by="body").groups
    with duckdb.connect() as db:
        _, groups = [db.execute(query).fetchall() for query in blocks("start/tutorial.md", "sql")]
    assert groups == [(bug.text, bug.count, bug.shallowest_depth) for bug in bugs]
    paths = [tree.path(crash, kinds="fault") for crash in tree.search("crash")["id"].to_pylist()]
    last_faults = Counter(rootline.events(path)["body"].drop_null()[-1].as_py().split()[0] for path in paths)
    assert shown[2].endswith(" ".join(f"{fault.decode()} {n}" for fault, n in last_faults.most_common(3)))

    (in_polars,) = blocks("start/tutorial.md", "python")
    found: dict[str, Any] = {}
    exec(in_polars, found)
    assert sorted(found["bugs"].rows()) == sorted((bug.body, bug.count) for bug in bugs)

    manual = (REPOSITORY / "docs/reference/cli.md").read_text()
    examples = re.findall(r"^    (rootline \S+ demo [^|\n]*run-17[^|\n]*)", manual, re.MULTILINE)
    assert len(examples) > 4
    subprocess.run(["bash", "-ec", "\n".join(examples)], env=env, check=True, timeout=300)


def test_the_tutorials_queries_take_bodies_that_are_not_text(
    cluster: Cluster, tree: rootline.Tree, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    with tree.writer() as w:
        for body in (b"\xc3\xa9", b"bad \xff", b"bad \xfe"):
            w.append(None, [("crash", body)])
    subprocess.run([program(), "export", tree.name, "-o", "demo.parquet", "--url", cluster.url], check=True)
    with duckdb.connect() as db:
        _, groups = [db.execute(query).fetchall() for query in blocks("start/tutorial.md", "sql")[:2]]
    assert groups == [(body, 1, 0) for body in (r"bad \xFE", r"bad \xFF", "é")]
    found: dict[str, Any] = {}
    exec(blocks("start/tutorial.md", "python")[0], found)
    assert len(found["bugs"]) == 3


def test_the_manual_runs_from_top_to_bottom(cluster: Cluster) -> None:
    assert "disk full" in run(cluster, "-c", "\n".join(blocks("reference/python.md", "python")))


def test_the_guide_for_simulators_runs_in_python(cluster: Cluster, client: rootline.Client) -> None:
    fuzz = """
import os, signal
test_one_input(b"text")
try:
    test_one_input(b"\\xff")
except UnicodeDecodeError:
    print("killed", flush=True)
    os.kill(os.getpid(), signal.SIGKILL)
"""
    with pytest.raises(subprocess.CalledProcessError) as ended:
        run(cluster, "-c", "\n".join([*blocks("start/simulators.md", "python"), fuzz]))
    assert re.fullmatch(
        r"\d+ runs crashed with disk full, the shortest after \d faults\nkilled\n", ended.value.stdout
    )
    assert client.tree("disk").counts(["crash", "pass"]).total == 202
    assert client.tree("fuzzing").describe().events_by_kind == {"crash": 1, "input": 2}


@pytest.mark.skipif(not (shutil.which("jq") and shutil.which("curl")), reason="it needs curl and jq")
def test_the_guide_for_simulators_runs_in_plain_http(cluster: Cluster) -> None:
    script = ["bash", "-euo", "pipefail", "-c", *blocks("start/simulators.md", "sh")]
    printed = subprocess.check_output(script, env={**os.environ, "ROOTLINE_URL": cluster.url}, timeout=120)
    assert printed.endswith(b"wrote 30 blocks\n")


def test_the_benchmark_reads_and_checks_paths_through_this_client() -> None:
    options = "--nodes 120k --depth 9000 --writer-changes 20 --writers 12 --rate 4000 --queriers 6 --warmup 0"
    options += " --seconds 4 --settle 0 --ingest 1 --query 1 --compact 1 --python-processes 2 --json"
    command = [
        str(program()),
        "bench",
        *options.split(),
        "--phases",
        "mixed,burst-mixed",
        "--python",
        sys.executable,
    ]
    phases = json.loads(subprocess.check_output(command, timeout=300))["phases"]
    figures = {phase["phase"]: phase["figures"] for phase in phases}
    assert figures["burst-mixed"]["query_ms"]["count"] == 6

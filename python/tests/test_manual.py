"""Takes the shell commands from the README and the manual, and runs them as they are printed."""

import json
import os
import re
import shlex
import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from urllib.request import Request, urlopen

import pyarrow as pa
import pytest
from cluster import REPOSITORY, Cluster, cluster_up, program, running
from test_examples import blocks, run

import rootline

README = "../README.md"
DOCS = REPOSITORY / "docs"
PAGES = [README, *sorted(str(page.relative_to(DOCS)) for page in DOCS.rglob("*.md"))]
RUNS = "key,parent_key,kind,time,body\nboot,,log,0,\nrun-17,boot,crash,5,disk full\n"
RUNS += "judged,run-17,verdict,,\nrun-18,boot,pass,,\n"

Shell = Callable[..., str]


def commands(page: str) -> list[str]:
    """Those of indented blocks too, which may also hold output."""
    text = re.sub(r"\\\n *", "", (REPOSITORY / "docs" / page).read_text())
    found = re.findall(r"^```(\w*)\n(.*?)^```|^ {4}([^\n]*)", text, re.DOTALL | re.MULTILINE)
    start = re.compile(r"(\w+=\S+ )*(rootline|cargo|run\.py|scripts/\S+|journal/\S+) ")
    return [
        line
        for language, block, indented in found
        for line in (block.splitlines() if language == "sh" else filter(start.match, [indented]))
    ]


@pytest.fixture(scope="module")
def own(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """The examples choose their trees' names, and some act on all trees."""
    with cluster_up(tmp_path_factory.mktemp("manual")) as cluster:
        yield cluster


@pytest.fixture
def shell(own: Cluster, tmp_path: Path) -> Shell:
    env = {**os.environ, "ROOTLINE_URL": own.url, "PATH": f"{program().parent}:{os.environ['PATH']}"}
    env |= {"AWS_ACCESS_KEY_ID": "local", "AWS_SECRET_ACCESS_KEY": "local"}
    (tmp_path / "runs.csv").write_text(RUNS)

    def shell(*lines: str) -> str:
        script = ["bash", "-euxo", "pipefail", "-c", "\n".join(lines)]
        return subprocess.check_output(script, env=env, cwd=tmp_path, input="", text=True, timeout=600)

    return shell


def of_the_client(page: str) -> list[str]:
    return [line for line in commands(page) if re.match(r"(\w+=\S+ )*rootline (?!up )", line)]


@pytest.mark.parametrize("page", PAGES)
def test_every_command_names_options_and_files_that_exist(page: str) -> None:
    """This is all for those that build, measure, break or deploy a cluster."""
    for line in commands(page):
        command = re.split(" #| <<", line)[0].strip()
        if call := re.match(r"(?:\w+=\S+ )*rootline ([^|&$]*)&?$", command):
            subprocess.run(
                [program(), *shlex.split(call[1]), "--help"], check=True, stdout=subprocess.DEVNULL
            )
        for path in re.findall(r"(?<!\S)(?:scripts|journal|crates|deploy)/\S+", line):
            assert (REPOSITORY / path).exists(), line
        for sort, name in re.findall(r"--(example|test) (\w+)", line):
            assert list(REPOSITORY.glob(f"crates/*/{sort}s/{name.replace('stories_', 'stories/')}*")), line


@pytest.mark.parametrize("page", PAGES)
def test_every_example_of_json_is_sound(page: str) -> None:
    assert all(isinstance(json.loads(block), dict) for block in blocks(page, "json"))


def test_the_readme(shell: Shell, own: Cluster) -> None:
    assert shell(*of_the_client(README)).count("disk full") == 2
    assert run(own, "-c", "\n".join([*blocks(README, "python"), "print(len(table))"])) == "2\n"


def test_the_command_line(shell: Shell, own: Cluster, tmp_path: Path) -> None:
    (tmp_path / "commits.csv.zst").write_bytes(pa.compress(RUNS.encode(), "zstd", asbytes=True))
    lines = [
        line.replace("http://127.0.0.1:7406", own.urls("store")[0])
        for line in of_the_client("reference/cli.md")
    ]
    (endless,) = (line for line in lines if "--follow" in line)
    lines.remove(endless)
    printed = shell("rootline demo --into demo >&2", "type zstd >&2 || zstd() { cat; }", *lines)
    assert re.search("crash +lost writes", printed)

    demo = rootline.Client(own.url).tree("demo")
    with running(*shlex.split(endless)[1:], "--url", own.url) as follower, demo.writer() as w:
        assert follower.stdout
        os.set_blocking(follower.stdout.fileno(), False)
        while not (line := follower.stdout.readline()):
            assert follower.poll() is None
            w.wait_durable(w.append(None, [("crash", "just now")]))
    assert "just now" in line


def test_triage(shell: Shell, own: Cluster) -> None:
    shell("rootline import raft-monday runs.csv", "rootline import raft-tuesday runs.csv")
    start = "import rootline; tree = rootline.Client().tree('raft-tuesday')"
    assert run(own, "-c", "\n".join([start, *blocks("guides/triage.md", "python")])).startswith(
        "1 ongoing disk full"
    )
    assert "ongoing" in shell(*commands("guides/triage.md"))
    assert rootline.Client(own.url).tree("raft-tuesday").bugs().bugs[0].status == "known"


def test_retention(shell: Shell, own: Cluster) -> None:
    shell("rootline import nightly-42 runs.csv", "rootline import scratch runs.csv")
    # In place of the answer at a terminal.
    shell(*(line.replace(" prune ", " prune --yes ") for line in of_the_client("guides/retention.md")))
    assert rootline.Client(own.url).tree("nightly-42").describe().state == "pruned"


def test_operating_and_recovery(shell: Shell, own: Cluster) -> None:
    names = {"TREE": "kept", "BUCKET/PREFIX": "rootline", "BUCKET/NEW": "restored", "OTHER/PREFIX": "backups"}
    store = own.urls("store")[0]
    names |= {
        "--store ": f"--endpoint {store} --store ",
        "--backups ": f"--backups-endpoint {store} --backups ",
    }
    lines = [*of_the_client("operating/operating.md"), *of_the_client("operating/recovery.md")]
    lines.append("rootline verify TREE --store s3://BUCKET/NEW")
    shell("rootline import kept runs.csv")
    shell(*(re.sub("|".join(names), lambda name: names[name[0]], line) for line in lines))


@pytest.mark.skipif(not shutil.which("curl"), reason="it needs curl")
def test_the_stand_in_store(shell: Shell, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    start, *calls = blocks("internals/standin-store.md", "sh")[0].splitlines()
    with running(*start.replace(":9000", ":0").split()[1:-1]) as store:
        assert store.stdout
        url = store.stdout.readline().split()[-1]
        assert "ell" in shell(*(call.replace("http://127.0.0.1:9000", f"--fail {url}") for call in calls))


def test_the_apis_batch_gives_its_path(own: Cluster) -> None:
    tree = rootline.Client(own.url).create_tree("api")
    first, url = tree.writer().first_id, f"{own.url}/v1/trees/api/nodes"
    batch, path = (
        block.replace('"7"', f'"{first}"').replace('"8"', f'"{first + 1}"')
        for block in blocks("reference/api.md", "json")[:2]
    )
    with urlopen(Request(url, batch.encode(), {"Content-Type": "application/json"})):
        pass
    with urlopen(f"{url}/{first}/path") as reply:
        assert json.load(reply) == json.loads(path)

"""The client installs as its manual says."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import REPOSITORY, Cluster

USE = """
import pathlib, sys, rootline
folder = pathlib.Path(rootline.__file__).parent
assert folder.is_relative_to(sys.argv[2]) and (folder / "py.typed").exists(), folder
tree = rootline.Client(sys.argv[1]).create_tree("installed")
with tree.writer() as w:
    node = w.append(None)
assert tree.path(node).num_rows == 1
"""


def run(*command: str | Path, cwd: Path) -> None:
    subprocess.run(command, cwd=cwd, check=True, timeout=300)


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_the_installed_package_works(cluster: Cluster, tmp_path: Path, source: str) -> None:
    copy, site = tmp_path / "copy", tmp_path / "site"
    shutil.copytree(
        REPOSITORY / "python", copy / "python", ignore=shutil.ignore_patterns(".*", "__pycache__")
    )
    pip = [sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check"]
    offline = ["--no-deps", "--no-index", "--no-build-isolation"]
    if source == "wheel":
        run(*pip, "wheel", *offline, "./python", cwd=copy)
        package = str(next(copy.glob("rootline-*-py3-none-any.whl")))
    else:
        git = [
            "git",
            "-c",
            "user.name=test",
            "-c",
            "user.email=test@example.com",
            "-c",
            "commit.gpgsign=false",
        ]
        for step in (["init", "--quiet"], ["add", "."], ["commit", "--quiet", "--message=Copy"]):
            run(*git, *step, cwd=copy)
        package = f"git+{copy.as_uri()}#subdirectory=python"
    run(*pip, "install", *offline, "--target", site, package, cwd=tmp_path)
    env = {**os.environ, "PYTHONPATH": str(site)}
    subprocess.run([sys.executable, "-c", USE, cluster.url, site], env=env, check=True, timeout=60)

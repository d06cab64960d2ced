"""Builds small programs, for the crash reports that they really print."""

import atexit
import os
import shutil
import subprocess
import sys
import tempfile
import textwrap


def program(files, build="", start="./sim", **variables):
    """A function that runs the program with its arguments, and gives all that it prints."""
    folder = tempfile.mkdtemp(dir=os.environ.get("WORK"))
    atexit.register(shutil.rmtree, folder)
    for name, source in files.items():
        with open(f"{folder}/{name}", "w") as file:
            file.write(textwrap.dedent(source))
    if build:
        subprocess.run([*build.split(), *files], cwd=folder, check=True)

    def run(*arguments):
        words, env = [*start.split(), *map(str, arguments)], os.environ | variables
        both = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        return subprocess.run(words, cwd=folder, env=env, text=True, check=False, **both).stdout

    return run


def in_python(source):
    return program({"sim.py": source}, start=f"{sys.executable} -u sim.py")


def in_go(source):
    return program({"sim.go": source}, "go build -o sim")


def with_asan(files):
    return program(files, "g++ -g -w -fsanitize=address -o sim", ASAN_OPTIONS="handle_abort=1")

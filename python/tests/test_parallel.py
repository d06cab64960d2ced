"""Calls on threads of their own never keep a program from ending."""

import subprocess
import sys

import pytest


def printed_by(text: str) -> str:
    program = "import sys, threading\nfrom rootline.parallel import as_finished\n" + text
    ended = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=60)
    assert (ended.returncode, ended.stderr) == (0, "")
    return ended.stdout


BEGINNINGS = {
    "threads that have ended": "run.begin()",
    "threads that Python ends": """
stuck.update([1, 2])
daemon = threading.Thread(target=run.begin, daemon=True)
daemon.start()
daemon.join()
del daemon
""",
}


@pytest.mark.parametrize("beginning", BEGINNINGS.values(), ids=BEGINNINGS.keys())
def test_a_destructor_at_shutdown_gets_the_rest_of_the_results(beginning: str) -> None:
    text = """
scope = {"stuck": (stuck := set()), "sys": sys, "never": threading.Event()}
call = eval("lambda n: never.wait() if n in stuck and not sys.is_finalizing() else n", scope)
class Run:
    def begin(self):
        self.rest = as_finished(call, range(9), 3)
        self.first = next(self.rest)
    def __del__(self):
        print(sorted([self.first, *self.rest]), flush=True)
run = Run()
"""
    assert printed_by(text + beginning) == f"{list(range(9))}\n"


def test_an_interrupt_at_any_point_leaves_no_thread_that_never_ends() -> None:
    text = """
def interrupt(frame, event, arg):
    global left
    # Python would ignore one in the callback of a weak reference.
    left -= event == "c_return" and frame.f_code.co_name != "_remove"
    if left < 0:
        raise KeyboardInterrupt

sys.setswitchinterval(10)
for point in range(1000):
    left = point
    try:
        sys.setprofile(interrupt)
        list(as_finished(abs, [1, 2], 2))
        sys.setprofile(None)
    except (KeyboardInterrupt, RuntimeError):
        continue
    print(point > 5)
    break
"""
    assert printed_by(text) == "True\n"


def test_the_caller_does_all_the_work_where_no_thread_can_start() -> None:
    text = """
from rootline import host, parallel
def refuse(*_):
    raise RuntimeError("can't start new thread")
host.thread.start_new_thread = refuse
print(parallel.map_on_threads(abs, range(-3, 0), 5))
"""
    assert printed_by(text) == "[3, 2, 1]\n"

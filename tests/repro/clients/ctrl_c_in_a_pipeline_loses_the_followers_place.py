"""Ctrl-C reaches every process of `rootline search --follow | reader`. If the reader ends first, the follower ends with 0 and prints no
options to go on with. That is certain while the reader is behind, and a race while it is idle: 4 of 12 runs with `cat`. The next run must
then repeat all matches, or miss some with `--since now`.

Promise: I7 (cli.md: "When it is interrupted, it prints the options with which another run goes on without missing a match").
Cause: crates/cli/src/commands/follow.rs, `Printer::run`: a broken pipe, from `writer.write` or `reader_left`, leaves through the `?` in
`follow` before the note, and before `end_if_stuck` has waited. `exit::report` then makes it a silent success.
Expected: the follower names the options after its last whole page, as it does for a reader that is stuck.
--control: only the follower gets the signal.
"""

from rig_clients import *

c, url = small_cluster()
must(url, "PUT", "/v1/trees/t")
first, since = stream(url, "t"), must(url, "GET", "/v1/trees/t/events?since=now")["since"]
append(url, "t", [node(first + n, None, ("crash", "x" * 100)) for n in range(5000)])

signal.signal(signal.SIGINT, signal.default_int_handler)  # Children inherit a signal that is ignored.
words = [BIN, "search", "t", "--follow", "--since", since, "--format", "jsonl", "--url", url]
follower = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, process_group=0)
atexit.register(follower.kill)
reader = subprocess.Popen(
    ["sh", "-c", "read match; echo busy; exec sleep 60"],
    stdin=follower.stdout,
    stdout=subprocess.PIPE,
    process_group=follower.pid,
)
atexit.register(reader.kill)
follower.stdout.close()
assert reader.stdout.readline() == b"busy\n"
time.sleep(0.5)
assert follower.poll() is None

(os.kill if CONTROL else os.killpg)(follower.pid, signal.SIGINT)
status, said = follower.wait(30), follower.stderr.read()
print(status, repr(said))
verdict("--since" not in said, f"the interrupted follower ends with {status}, and does not say how to go on")

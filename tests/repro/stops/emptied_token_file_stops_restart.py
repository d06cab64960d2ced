"""The operator revokes the last append token as docs/operating/deploying.md says: by emptying its file. The node applies that, stays ready and
raises no alert. At its next start, after a crash or in a rolling upgrade, it exits with 1. Every node that shares the secret does the same.

Promises: S4 (an emptied file revokes; a change that a node cannot use raises `rootline_unusable_secrets`), F1 and F8 (a restart costs only time).
Cause: server/src/tokens/files.rs `reload` takes an empty file and `load` refuses it, also when other tokens keep the node closed.
Expected: the node starts with the files that it ran with, or else the alert is raised while it runs.
--control revokes by writing another token into the file.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
command = [
    BIN,
    "serve",
    "--role",
    "ingest",
    "--store",
    "s3://rootline/closed",
    "--endpoint",
    c.url("store0"),
    "--listen",
    "127.0.0.1:0",
    "--memory",
    "512MiB",
]


def write(right, text):
    with open(f"{c.dir}/{right}", "w") as file:
        file.write(text)


for right in ("read", "append", "admin", "cluster"):
    write(right, f"{right}-secret\n")
    command += [f"--{right}-token-file", f"{c.dir}/{right}"]


def start():
    process = subprocess.Popen(command, env=KEYS, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    atexit.register(process.kill)
    url = next((word for word in process.stdout.readline().split() if word.startswith("http")), None)
    return process, url, bool(url) and wait_for(lambda: call(url, "GET", "/healthz")[0] == 200, 30)


bearer = lambda right: {"Authorization": f"Bearer {right}-secret"}
process, url, ready = start()
assert ready and call(url, "PUT", "/v1/trees/t", headers=bearer("append"))[0] in (200, 201)
write("append", "another-secret\n" if "--control" in sys.argv else "")
assert wait_for(lambda: call(url, "PUT", "/v1/trees/t", headers=bearer("append"))[0] == 401, 10)
alert = next(
    l
    for l in call(url, "GET", "/metrics", headers=bearer("read"))[1].decode().splitlines()
    if l.startswith("rootline_unusable_secrets")
)
print("revoked;", alert, "healthz", call(url, "GET", "/healthz")[0])
process.terminate()
process.wait()
process, url, ready = start()
if not ready:
    print("exit", process.wait(30), process.stderr.read())
verdict(
    not ready and alert.endswith(" 0"),
    "after the documented revocation no node can start again, and no alert said so",
)

"""An ingest node's certificate is renewed, and the new file lacks the intermediate authority. The node applies it, although its own
--tls-ca cannot verify it. A client that trusts that authority can no longer connect, and `rootline_unusable_secrets` stays 0.

Promise: S6 (a bad TLS file keeps the old one, and raises `rootline_unusable_secrets`).
Cause: crates/server/src/transport/tls.rs, `check_usable`, tests the name and the dates, and not the chain against --tls-ca.
Expected: a client that trusts --tls-ca can still connect. --control renews with the whole chain.
"""

# Open: certificate without its chain is applied
# Needs: openssl

import ssl
from pathlib import Path

from rig_door import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
folder = Path(c.dir)


def issue(name, key, issuer, *extensions):
    if not (folder / key).exists():
        subprocess.run(["openssl", "genrsa", "-out", key], cwd=folder, check=True, capture_output=True)
    command = ["openssl", "req", "-x509", "-key", key, "-out", f"{name}.pem", "-subj", f"/CN={name}"]
    command += ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []
    command += [word for extension in extensions for word in ("-addext", extension)]
    subprocess.run(command, cwd=folder, check=True, capture_output=True)
    return (folder / f"{name}.pem").read_text()


def leaf(name):
    return issue(name, "node.key", "middle", "basicConstraints=CA:FALSE", "subjectAltName=IP:127.0.0.1")


def get(path, context):
    try:
        connection = http.client.HTTPSConnection(url[8:], context=context, timeout=5)
        connection.request("GET", path)
        return connection.getresponse().read().decode()
    except OSError as error:
        return str(error)


issue("root", "root.key", None, "keyUsage=keyCertSign")
middle = issue("middle", "middle.key", "root", "keyUsage=keyCertSign")
(folder / "node.pem").write_text(leaf("first") + middle)
command = [BIN, "serve", "--role", "ingest", "--store", "s3://rootline/secure", "--endpoint", c.url("store0")]
command += [
    "--listen",
    "127.0.0.1:0",
    "--tls-cert",
    "node.pem",
    "--tls-key",
    "node.key",
    "--tls-ca",
    "root.pem",
]
command[0] = os.path.abspath(BIN)
process = subprocess.Popen(
    command, cwd=folder, env=KEYS, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
)
atexit.register(process.kill)
url = next(word for word in process.stdout.readline().split() if word.startswith("http"))
trusting = ssl.create_default_context(cafile=folder / "root.pem")
assert wait_for(lambda: get("/healthz", trusting) == "ok\n", 30), get("/healthz", trusting)
(folder / "node.pem").write_text(leaf("second") + middle * CONTROL)
time.sleep(5)
health = get("/healthz", trusting)
trusting.load_verify_locations(folder / "middle.pem")
alert = [
    line for line in get("/metrics", trusting).splitlines() if line.startswith("rootline_unusable_secrets")
]
verdict(health != "ok\n", f"after the renewal a client gets {health[:100]!r}; {alert}")

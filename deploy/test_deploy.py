"""Checks the files in this folder with the programs that read them, and runs the commands that they hold.

No container is started. A test is skipped if its program is not on the PATH; .ci/run installs them all.
"""

import json
import os
import re
import shlex
import shutil
import socket
import ssl
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import openapi_spec_validator
import pytest
import yaml

HERE = Path(__file__).resolve().parent
ROOTLINE = HERE.parent / os.environ.get("CARGO_TARGET_DIR", "target") / "debug/rootline"
KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
GIVE_UP_S = 90

Process = subprocess.Popen[str]
Start = Callable[..., Process]


def program(name: str) -> str:
    if (path := shutil.which(name)) is None:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"{name} is not on the PATH")
    return path


def run(name: str, *arguments: object, stdin: str = "", **env: str) -> subprocess.CompletedProcess[str]:
    command = [program(name), *map(str, arguments)]
    done = subprocess.run(command, input=stdin, env=env, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return done


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as holder:
        return holder.getsockname()[1]


def call(url: str, method: str = "GET", token: str = "admin", ca: Path | None = None) -> tuple[int, bytes]:
    https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)
    request = urllib.request.Request(url, method=method, headers={"Authorization": f"Bearer {token}"})
    try:
        with opener.open(request, timeout=GIVE_UP_S) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()
    except OSError as error:
        return 0, str(error).encode()


def wait_for(status: int, url: str, ca: Path | None = None) -> None:
    deadline = time.monotonic() + GIVE_UP_S
    while (reply := call(url, ca=ca))[0] != status:
        assert time.monotonic() < deadline, reply
        time.sleep(0.05)


@pytest.fixture
def start() -> Iterator[Start]:
    with ExitStack() as stack:

        def start(*command: object, cwd: Path | None = None, **env: str) -> Process:
            words = list(map(str, command))
            process = subprocess.Popen(words, cwd=cwd, env=env, stdout=subprocess.PIPE, text=True)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield start


def url_of(process: Process) -> str:
    assert process.stdout
    return process.stdout.readline().removeprefix("listening on ").strip()


@pytest.fixture
def store(start: Start, tmp_path: Path) -> dict[str, str]:
    """The variables that lead a node to a stand-in store."""
    url = url_of(start(ROOTLINE, "store", "--dir", tmp_path / "store", "--listen", "127.0.0.1:0"))
    return KEYS | {"ROOTLINE_ENDPOINTS": url, "ROOTLINE_STORE": "s3://b", "ROOTLINE_CREDENTIALS": "static"}


@pytest.fixture
def secrets(tmp_path: Path) -> Path:
    """A folder with a token for each right, and a certificate for 127.0.0.1."""
    for right in ["read", "append", "admin", "cluster"]:
        (tmp_path / right).write_text(right)
    request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
    run("openssl", *request.split(), "-keyout", tmp_path / "tls.key", "-out", tmp_path / "tls.crt")
    shutil.copy(tmp_path / "tls.crt", tmp_path / "ca.crt")
    return tmp_path


@pytest.fixture
def manifests() -> list[dict]:
    return list(yaml.safe_load_all(run("kubectl", "kustomize", HERE / "kubernetes").stdout))


def test_the_openapi_document_is_valid(start: Start, store: dict[str, str]) -> None:
    url = url_of(start(ROOTLINE, "serve", "--role", "query", "--listen", "127.0.0.1:0", **store))
    openapi_spec_validator.validate(json.loads(call(f"{url}/openapi.json")[1]))


def test_the_alerts_fire_when_they_should() -> None:
    run("promtool", "test", "rules", HERE / "alerts.test.yml")
    cases = (HERE / "alerts.test.yml").read_text()
    for rule in yaml.safe_load((HERE / "alerts.yml").read_text())["groups"][0]["rules"]:
        assert f'"{rule["alert"]}"' in cases


def test_the_dashboards_queries_are_promql(tmp_path: Path) -> None:
    panels = json.loads((HERE / "dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    rules = [
        {"record": f"query{number}", "expr": query.replace("$__rate_interval", "1m")}
        for number, query in enumerate(queries)
    ]
    (tmp_path / "rules.yml").write_text(yaml.dump({"groups": [{"name": "dashboard", "rules": rules}]}))
    assert f"{len(queries)} rules found" in run("promtool", "check", "rules", tmp_path / "rules.yml").stdout


def test_the_image_has_the_compiler_and_the_libraries_that_the_program_needs() -> None:
    version = tomllib.loads((HERE.parent / "Cargo.toml").read_text())["workspace"]["package"]["rust-version"]
    assert f"FROM rust:{version}-" in (HERE / "Dockerfile").read_text()
    needed = re.findall(r"(\w+)\.so\S* =>", run("ldd", ROOTLINE).stdout)
    assert {"libc"} <= set(needed) <= {"libc", "libm", "libgcc_s"}, "Debian's slim image may lack a library"


def test_the_compose_files_commands_make_a_cluster(start: Start, tmp_path: Path) -> None:
    config = run("docker-compose", "--file", HERE / "compose.yml", "config", ROOTLINE_TOKEN="admin").stdout
    services = yaml.safe_load(config)["services"]
    addresses = {name: f"127.0.0.1:{free_port()}" for name in services}

    def on_loopback(text: str, service: str) -> str:
        for name, address in [*addresses.items(), ("0.0.0.0", addresses[service])]:
            text = text.replace(f"{name}:7401", address).replace(f"{name}:9000", address)
        return text.replace("/data", str(tmp_path))

    for name, service in services.items():
        assert Path(service["build"]["context"], service["build"]["dockerfile"]).exists()
        env = {key: on_loopback(value, name) for key, value in service.get("environment", {}).items()}
        start(ROOTLINE, *(on_loopback(word, name) for word in service["command"]), **env)
    for address in addresses.values():
        wait_for(200, f"http://{address}/healthz")
    assert call(f"http://{addresses['query']}/v1/trees/t", "PUT")[0] == 200
    assert call(f"http://{addresses['query']}/v1/trees/t/streams", "POST")[0] == 200
    assert call(f"http://{addresses['query']}/v1/trees", token="other")[0] == 401


def test_systemd_accepts_the_unit_and_its_command_serves(
    start: Start, store: dict[str, str], secrets: Path
) -> None:
    unit = (HERE / "rootline@.service").read_text().replace("/usr/local/bin/rootline", str(ROOTLINE))
    (secrets / "rootline@ingest.service").write_text(unit)
    assert "rootline@" not in run("systemd-analyze", "verify", secrets / "rootline@ingest.service").stderr

    command = unit.replace("\\\n", "").split("ExecStart=")[1].splitlines()[0].replace("%i", "ingest")
    node = start(*shlex.split(command), cwd=secrets, ROOTLINE_LISTEN="127.0.0.1:0", **store)
    wait_for(200, f"{url_of(node)}/healthz", secrets / "ca.crt")


def test_systemd_accepts_the_agents_unit_and_its_command_listens(start: Start, tmp_path: Path) -> None:
    unit = (HERE / "rootline-agent@.service").read_text().replace("/usr/local/bin/rootline", str(ROOTLINE))
    (tmp_path / "rootline-agent@t.service").write_text(unit)
    assert (
        "rootline-agent@"
        not in run("systemd-analyze", "verify", tmp_path / "rootline-agent@t.service").stderr
    )

    settings = dict(line.split("=", 1) for line in unit.replace("%i", "t").splitlines() if "=" in line)
    command = settings["ExecStart"].replace(f"/var/lib/{settings['StateDirectory']}", "spool")
    command = command.replace(f"/run/{settings['RuntimeDirectory']}/", "")
    assert command.endswith("--spool spool --socket agent.sock")
    agent = start(*shlex.split(command), cwd=tmp_path, ROOTLINE_URL=f"http://127.0.0.1:{free_port()}")
    deadline = time.monotonic() + GIVE_UP_S
    while not (tmp_path / "agent.sock").is_socket():
        assert agent.poll() is None
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_an_api_server_accepts_the_manifests_as_restricted_pods(
    start: Start, secrets: Path, manifests: list[dict]
) -> None:
    etcd, peers, port = f"http://127.0.0.1:{free_port()}", f"http://127.0.0.1:{free_port()}", free_port()
    start(
        program("etcd"),
        *f"--listen-client-urls={etcd} --advertise-client-urls={etcd} --listen-peer-urls={peers}".split(),
        *f"--initial-advertise-peer-urls={peers} --initial-cluster=default={peers}".split(),
        cwd=secrets,
    )
    (secrets / "users.csv").write_text("admin,admin,1,system:masters\n")
    options = f"""
        --etcd-servers={etcd} --bind-address=127.0.0.1 --secure-port={port}
        --advertise-address=127.0.0.1 --endpoint-reconciler-type=none --service-cluster-ip-range=10.0.0.0/24
        --tls-cert-file=tls.crt --tls-private-key-file=tls.key --token-auth-file=users.csv
        --service-account-issuer=test --service-account-key-file=tls.crt
        --service-account-signing-key-file=tls.key
    """
    start(program("kube-apiserver"), *options.split(), cwd=secrets)
    server = f"https://127.0.0.1:{port}"
    wait_for(200, f"{server}/readyz", secrets / "ca.crt")

    labels = {"pod-security.kubernetes.io/warn": "restricted"}
    namespace = {"apiVersion": "v1", "kind": "Namespace", "metadata": {"name": "rootline", "labels": labels}}
    access = [f"--server={server}", f"--certificate-authority={secrets / 'ca.crt'}", "--token=admin"]
    create = ["create", "--validate=strict", "--warnings-as-errors", "--filename=-"]
    run("kubectl", *access, *create, stdin=yaml.dump_all([namespace, *manifests]), HOME=str(secrets))


def test_each_role_has_its_own_disruption_budget_and_may_use_a_workload_identity(
    manifests: list[dict],
) -> None:
    def specs(kind: str) -> list[dict]:
        return [item["spec"] for item in manifests if item["kind"] == kind]

    pods = [spec["template"]["metadata"]["labels"] for spec in specs("StatefulSet")]
    budgets = [spec["selector"]["matchLabels"].items() for spec in specs("PodDisruptionBudget")]
    covered = [[pod["role"] for pod in pods if budget <= pod.items()] for budget in budgets]
    assert sorted(covered) == [["compact"], ["ingest"], ["query"]]
    assert {pod.get("azure.workload.identity/use") for pod in pods} == {"true"}


def test_the_manuals_scrape_config_reaches_a_node_that_has_tls(
    start: Start, store: dict[str, str], secrets: Path
) -> None:
    (text,) = re.findall(
        r"```yaml\n(scrape_configs.*?)```",
        (HERE.parent / "docs/operating/operating.md").read_text(),
        re.DOTALL,
    )
    text = text.replace("/etc/prometheus/rootline-read-token", str(secrets / "read"))
    (secrets / "prometheus.yml").write_text(text.replace("/etc/prometheus/rootline-", f"{secrets}/"))
    shutil.copy(HERE / "alerts.yml", secrets)
    run("promtool", "check", "config", secrets / "prometheus.yml")

    (job,) = yaml.safe_load((secrets / "prometheus.yml").read_text())["scrape_configs"]
    serve = "serve --role query --listen 127.0.0.1:0 --read-token-file read --cluster-token-file cluster"
    node = start(ROOTLINE, *serve.split(), "--tls-cert=tls.crt", "--tls-key=tls.key", cwd=secrets, **store)
    url = f"{job.get('scheme', 'http')}://{url_of(node).partition('://')[2]}/metrics"
    token, ca = Path(job["authorization"]["credentials_file"]).read_text(), job["tls_config"]["ca_file"]
    assert call(url, token=token, ca=Path(ca))[0] == 200


def test_a_pod_serves_until_its_readiness_probe_has_failed(
    start: Start, store: dict[str, str], secrets: Path, manifests: list[dict]
) -> None:
    (template,) = [
        item["spec"]["template"] for item in manifests if item["metadata"]["name"] == "rootline-query"
    ]
    (container,), port = template["spec"]["containers"], free_port()
    command = " ".join(container["args"]).replace("7401", str(port))
    for host in ["0.0.0.0", "$(POD).rootline-nodes.$(NAMESPACE).svc"]:
        command = command.replace(host, "127.0.0.1")
    for mount in container["volumeMounts"]:
        command = command.replace(mount["mountPath"], str(secrets))
    node = start(ROOTLINE, *command.split(), ROOTLINE_ROLE=template["metadata"]["labels"]["role"], **store)
    url, probe, ca = url_of(node), container["readinessProbe"], secrets / "ca.crt"
    wait_for(200, url + probe["httpGet"]["path"], ca)

    node.terminate()
    wait_for(503, url + probe["httpGet"]["path"], ca)
    time.sleep(probe["periodSeconds"] * probe["failureThreshold"])
    assert call(f"{url}/v1/trees", token="read", ca=ca)[0] == 200
    assert node.wait(template["spec"]["terminationGracePeriodSeconds"]) == 0

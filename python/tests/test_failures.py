import os
import pickle
import signal
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pyarrow as pa
import pytest
import trustme
from cluster import Cluster, append_chain, cluster_up, lone_node
from proxy import Answer, Call, Proxy, refusal

import rootline
from rootline import Client, Tree, forks, host, standstill
from rootline.connections import Pool
from rootline.transport import Request, Transport
from rootline.waits import tls_context


def with_rows(change: Callable[[pa.Table], pa.Table], *, recount: bool = False) -> Callable[[Answer], None]:
    def damage(answer: Answer) -> None:
        table, sink = change(pa.ipc.open_stream(answer.body).read_all()), pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema) as stream:
            stream.write_table(table)
        answer.body = sink.getvalue().to_pybytes()
        if recount:
            answer.headers["rootline-rows"] = str(table.num_rows)

    return damage


DAMAGES: dict[str, Callable[[Answer], None]] = {
    "broken transfer": lambda answer: setattr(answer, "cut_at", len(answer.body) - 8),
    "cut body": lambda answer: setattr(answer, "body", answer.body[:-100]),
    "missing leaf": with_rows(lambda table: table.slice(0, 9)),
    "missing root, recounted": with_rows(lambda table: table.slice(1), recount=True),
    "swapped": with_rows(lambda table: table.take([0, 2, 1, *range(3, 10)])),
    "repeated": with_rows(lambda table: table.take([0, 1, 1, *range(3, 10)])),
    "other leaf": with_rows(lambda t: t.drop_columns("id").append_column("id", t["depth"].cast(pa.uint64()))),
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_damaged_path_is_fetched_again_or_raised_but_never_returned(
    tree: Tree, proxy: Proxy, damage: str
) -> None:
    with tree.writer() as w:
        w.append(None)  # So that no id equals its depth.
        ids = append_chain(w, None, 10)
    damaged = [True, True, False]

    def rule(call: Call) -> Answer:
        answer = call.forward()
        if damaged.pop(0):
            DAMAGES[damage](answer)
        return answer

    proxy.rule = rule
    with pytest.raises(rootline.Unavailable if damage == "broken transfer" else rootline.IncompleteReply):
        Client(proxy.url, retry_for=0).tree(tree.name).path(ids[-1])
    assert Client(proxy.url).tree(tree.name).path(ids[-1])["id"].to_pylist() == ids
    assert damaged == []


def test_a_dead_url_is_passed_over_or_named(
    cluster: Cluster, tree: Tree, monkeypatch: pytest.MonkeyPatch
) -> None:
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        dead = f"http://127.0.0.1:{reserved.getsockname()[1]}"
        monkeypatch.setenv("ROOTLINE_URL", f"{dead}, {cluster.url}/")
        assert tree.name in Client().trees()
        with pytest.raises(rootline.Unavailable, match=f"cannot connect to {dead}") as caught:
            Client(dead, retry_for=0.1).trees()
    assert caught.value.retryable
    assert str(pickle.loads(pickle.dumps(caught.value))) == str(caught.value)


@pytest.mark.parametrize("status", [200, 404])
def test_another_kind_of_server_is_a_final_error(proxy: Proxy, status: int) -> None:
    proxy.rule = lambda call: Answer(status, {}, b"<html>Welcome</html>")
    client = Client(proxy.url)
    calls: list[Callable[[], object]] = [
        client.trees,
        lambda: client.create_tree("t"),
        lambda: client.tree("t").path(1),
    ]
    for call in calls:
        with pytest.raises(rootline.UnexpectedReply, match=proxy.url):
            call()


@pytest.mark.parametrize("status", [200, 302, 404])
def test_a_gateways_page_is_an_outage_once_the_cluster_has_answered(
    tree: Tree, proxy: Proxy, status: int
) -> None:
    pages: list[Answer] = []
    proxy.rule = lambda call: pages.pop() if pages else call.forward()
    behind = Client(proxy.url).tree(tree.name)
    with behind.writer() as w:
        pages += [Answer(status, {}, b"<html>Back soon</html>")] * 2
        append_chain(w, None, 3)
    assert not pages
    pages.append(Answer(status, {}, b"<html>Back soon</html>"))
    assert pickle.loads(pickle.dumps(behind)).describe().nodes == 3
    pages.append(Answer(400, {}, b"<html>Bad header</html>"))
    with pytest.raises(rootline.UnexpectedReply):
        behind.describe()


@pytest.mark.parametrize(
    ("status", "kind"),
    [
        (401, rootline.Unauthorized),
        (408, rootline.Unavailable),
        (413, rootline.TooLarge),
        (429, rootline.Overloaded),
        (500, rootline.Unavailable),
        (202, rootline.UnexpectedReply),
    ],
)
def test_a_proxys_own_refusal_is_sorted_by_its_status(
    proxy: Proxy, status: int, kind: type[Exception]
) -> None:
    proxy.rule = lambda call: Answer(status, {"Retry-After": "soon"}, b"<html>No</html>")
    with pytest.raises(kind, match=str(status)):
        Client(proxy.url, retry_for=0).trees()


@pytest.mark.parametrize("pause", ["3600", "Fri, 31 Dec 2100 23:59:59 GMT"])
def test_no_attempt_follows_a_pause_that_outlasts_retry_for(proxy: Proxy, pause: str) -> None:
    calls = []

    def busy(call: Call) -> Answer:
        calls.append(call)
        return Answer(503, {"Retry-After": pause}, b"")

    proxy.rule = busy
    with pytest.raises(rootline.Unavailable) as caught:
        Client(proxy.url, retry_for=5).trees()
    assert caught.value.retry_after >= 3600
    assert len(calls) == 1


@pytest.mark.parametrize(
    ("silences", "is_alive", "expected"),
    [(1, True, [10, 20]), (2, True, [10, 20, 130]), (2, False, [10, 20]), (9, True, [10, 20, 130])],
)
def test_a_question_that_has_timed_out_gets_all_its_time_at_a_live_node(
    proxy: Proxy, monkeypatch: pytest.MonkeyPatch, silences: int, is_alive: bool, expected: list[int]
) -> None:
    def send(self: Transport, url: str, pool: Any, request: Request, silence_s: float, read: Any) -> Any:
        allowances.append(silence_s)
        if len(allowances) <= silences:
            raise rootline.Unavailable("no whole reply") from TimeoutError()
        return real_send(self, url, pool, request, silence_s, read)

    def is_answered() -> bool:
        try:
            Client(proxy.url).trees()
        except rootline.Unavailable:
            return False
        return True

    def rule(call: Call) -> Answer | None:
        if call.target == "/healthz":
            probes.append(len(allowances))
        return call.forward() if is_alive or call.target != "/healthz" else None

    allowances, real_send, probes = list[float](), Transport._send, list[int]()
    clock = SimpleNamespace(monotonic=lambda: sum(allowances), sleep=time.sleep)
    monkeypatch.setattr("rootline.transport.time", clock)
    monkeypatch.setattr(Transport, "_send", send)
    monkeypatch.setattr("rootline.transport.CHALLENGE_TIMEOUT_S", 60)
    proxy.rule = rule
    assert (is_answered(), allowances) == (len(expected) > silences, expected)
    assert probes == ([] if silences == 1 else [2]), "an earlier probe would take a sound node's turn"


def test_a_fork_waits_for_a_handshake_and_a_handshake_for_a_fork(monkeypatch: pytest.MonkeyPatch) -> None:
    """A child that inherits one of OpenSSL's locks hangs."""

    def connect(_: object) -> None:
        has_begun.set()
        time.sleep(0.3)
        steps.append("handshake")
        raise ssl.SSLError

    def ask() -> None:
        with pytest.raises(rootline.Unavailable):
            Client("https://127.0.0.1:1", retry_for=0).trees()

    steps, has_begun = list[str](), threading.Event()
    monkeypatch.setattr(host.http.HTTPSConnection, "connect", connect)
    monkeypatch.setattr("rootline.forks.SETUP_S", 600)
    with ThreadPoolExecutor() as threads:
        asked = threads.submit(ask)
        has_begun.wait(60)
        if not (child := os.fork()):
            os.kill(os.getpid(), signal.SIGKILL)
        assert steps == ["handshake"]
        os.waitpid(child, 0)
        asked.result()

        has_begun.clear()
        forks._before_fork()
        asked = threads.submit(ask)
        is_held_back = not has_begun.wait(0.3)
        forks._withdraw(forks._forks)
        asked.result()
        assert is_held_back


def test_a_query_too_long_for_a_url_is_too_large(tree: Tree) -> None:
    with pytest.raises(rootline.TooLarge):
        tree.path(1, contains="x" * 33_000)


def test_a_drop_whose_reply_is_lost_succeeds(tree: Tree, proxy: Proxy) -> None:
    answers = []

    def lose_the_first_drop(call: Call) -> Answer | None:
        answers.append(call.forward())
        return answers[-1] if len(answers) != 2 else None

    proxy.rule = lose_the_first_drop
    Client(proxy.url).drop_tree(tree.name)
    assert [answer.status for answer in answers] == [200, 200, 200]
    with pytest.raises(rootline.UnknownTree):
        Client(proxy.url).drop_tree(tree.name)


def test_a_drop_succeeds_if_its_repeat_finds_no_tree(tree: Tree, proxy: Proxy) -> None:
    answers = [None, refusal(404, "unknown_tree")]
    proxy.rule = lambda call: answers.pop(0) if "revision=" in call.target else call.forward()
    Client(proxy.url).drop_tree(tree.name)
    assert not answers


def test_a_drop_that_has_met_a_full_store_still_yields_to_a_later_change(tree: Tree, proxy: Proxy) -> None:
    full = Answer(503, {}, b'{"error": {"code": "unavailable", "message": "the object store is full"}}')
    refusals = [full, refusal(500, "corrupt")]
    proxy.rule = lambda call: refusals.pop(0) if "revision=" in call.target else call.forward()
    with pytest.raises(rootline.Corrupt):
        Client(proxy.url).drop_tree(tree.name)
    assert tree.name in Client(proxy.url).trees()


def test_bad_settings_are_refused_before_anything_is_sent(client: Client) -> None:
    cases: list[tuple[Callable[[], object], str]] = [
        (lambda: Client("localhost:7400"), "not a node's URL"),
        (lambda: Client([]), "not a node's URL"),
        (lambda: Client(token="a\nb"), "printable"),
        (lambda: client.tree("My Tree"), "not a tree's name"),
        (lambda: client.tree("t").writer(in_flight=17), "in_flight"),
    ]
    for call, message in cases:
        with pytest.raises(rootline.BadRequest, match=message):
            call()


def test_tokens_give_their_rights(guarded_url: str, monkeypatch: pytest.MonkeyPatch) -> None:
    Client(guarded_url, token="append-secret", caller="tests").create_tree("guarded")
    for token in (None, "wrong"):
        with pytest.raises(rootline.Unauthorized):
            Client(guarded_url, token=token).trees()
    monkeypatch.setenv("ROOTLINE_TOKEN", "read-secret\n")
    assert Client(guarded_url).trees() == ["guarded"]
    with pytest.raises(rootline.Forbidden):
        Client(guarded_url).tree("guarded").writer()


def test_tls_needs_a_trusted_certificate(cluster: Cluster, tmp_path: Path) -> None:
    authority = trustme.CA()
    certificate = authority.issue_cert("127.0.0.1")
    files = {f"ROOTLINE_TLS_{name}": str(tmp_path / name) for name in ("CA", "CERT", "KEY")}
    pems = [authority.cert_pem, certificate.cert_chain_pems[0], certificate.private_key_pem]
    for pem, file in zip(pems, files.values(), strict=True):
        pem.write_to_path(file)

    with lone_node(cluster, "secure", files) as url:
        tree = Client(url, ca_file=tmp_path / "CA").create_tree("secure")
        with tree.writer() as w:
            ids = append_chain(w, None, 3)
        assert tree.path(ids[-1])["id"].to_pylist() == ids
        assert pickle.loads(pickle.dumps(tree)).describe().nodes == 3
        with pytest.raises(rootline.TlsError, match="ca_file"):
            Client(url).trees()
        other_name = url.replace("127.0.0.1", "localhost")
        assert Client([other_name, url], ca_file=tmp_path / "CA").trees() == ["secure"]
        with pytest.raises(rootline.TlsError):
            Client([other_name, url]).trees()


def test_an_authority_that_nodes_take_is_taken_by_every_python(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def as_in_3_13(cafile: str) -> ssl.SSLContext:
        context = default(cafile=cafile)
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        return context

    def issue(name: str, options: str) -> None:
        words = f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {name}.key -out {name} -subj /CN={name}"
        subprocess.run(f"{words} {options}".split(), cwd=tmp_path, check=True, capture_output=True)

    default, tls = ssl.create_default_context, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    monkeypatch.setattr(host.ssl, "create_default_context", as_in_3_13)
    issue("root", "")
    issue("ca", "-CA root -CAkey root.key")
    issue(
        "cert", "-CA ca -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    )
    tls.load_cert_chain(tmp_path / "cert", tmp_path / "cert.key")
    with Proxy(cluster.urls("query")[0], tls) as secure:
        Client(secure.url, ca_file=tmp_path / "ca").trees()
        with pytest.raises(rootline.TlsError):
            Client(secure.url, ca_file=tmp_path / "root").trees()


def test_a_thread_rests_only_while_it_is_outside_openssl(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """C's `exit` goes on beside a thread that rests, and frees OpenSSL's tables."""

    def watch(name: str) -> None:
        def watched(*arguments: object) -> object:
            seen.add((name, threading.get_ident() in standstill._resting))
            return real(*arguments)

        real = getattr(host.ssl.SSLSocket, name)
        monkeypatch.setattr(host.ssl.SSLSocket, name, watched)

    authority, tls, seen = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), set[tuple[str, bool]]()
    authority.issue_cert("127.0.0.1").configure_cert(tls)
    authority.cert_pem.write_to_path(tmp_path / "ca")
    watch("do_handshake")
    watch("read")
    with Proxy(cluster.urls("query")[0], tls) as secure:
        Client(secure.url, ca_file=tmp_path / "ca").trees()
    assert seen == {("do_handshake", False), ("read", False)}


def test_a_handshake_with_a_silent_node_ends_in_time() -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent:
        pool = Pool(f"https://127.0.0.1:{silent.getsockname()[1]}", lambda: tls_context(None))
        with pytest.raises(TimeoutError):
            pool.exchange("GET", "/", {}, None, 0.2, lambda response: response.read())


def test_writers_and_readers_carry_on_while_nodes_are_killed_and_frozen(tmp_path: Path) -> None:
    with cluster_up(tmp_path, "--ingest", "3") as cluster, ThreadPoolExecutor(6) as threads:
        tree = Client(cluster.urls("query") + cluster.urls("ingest"), retry_for=60).create_tree(
            "stormy", partitions=8
        )
        halfway = threading.Barrier(7)

        def search(_: int) -> list[int]:
            ids: list[int] = []
            with tree.writer(batch_bytes=20_000) as w:
                for lap in range(8):
                    ids += append_chain(w, ids[-1] if ids else None, 2000)
                    if lap == 2:
                        halfway.wait(60)  # The faults land with batches in flight.
                    w.wait_durable(ids[-1500])
                    assert tree.path(ids[-1500], kinds=[])["id"].to_pylist() == ids[:-1499]
            return ids

        searches = threads.map(search, range(6))
        halfway.wait(60)
        killed, frozen, _ = (process["pid"] for process in cluster.of("ingest"))
        os.kill(cluster.of("query")[0]["pid"], signal.SIGKILL)
        os.kill(killed, signal.SIGKILL)
        os.kill(frozen, signal.SIGSTOP)
        try:
            chains = list(searches)
        finally:
            os.kill(frozen, signal.SIGCONT)
        for ids in chains:
            assert tree.path(ids[-1])["id"].to_pylist() == ids
        assert tree.describe().nodes == 6 * 16_000


def test_a_question_leaves_a_frozen_node_for_one_that_answers_before_its_timeout(cluster: Cluster) -> None:
    with socket.create_server(("127.0.0.1", 0)) as frozen, ThreadPoolExecutor(1) as thread:
        urls = [f"http://127.0.0.1:{frozen.getsockname()[1]}", *cluster.urls("query")]
        transport, question = Transport(urls, {}, None, 3600), Request("GET", "/v1/trees", silence_s=60)
        assert thread.submit(transport.call, question, lambda reply: reply.url).result(30) == urls[1]


def test_an_upload_that_times_out_stops_taking_the_link() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        pool = Pool(f"http://127.0.0.1:{listener.getsockname()[1]}", ssl.create_default_context)
        with pytest.raises(TimeoutError):
            pool.exchange("POST", "/", {}, bytes(1 << 20), 0.2, print)
        with listener.accept()[0] as node, pytest.raises(ConnectionResetError):
            node.makefile("rb").read()

"""Who may acknowledge a batch, and who gets the token."""

import socket
import ssl
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
import trustme
from cluster import Cluster
from proxy import Answer, Call, Proxy, refusal

import rootline
from rootline import Client, Tree, Writer


@pytest.fixture
def hinted(cluster: Cluster) -> Iterator[Proxy]:
    """A way to an ingest node."""
    with Proxy(cluster.urls("ingest")[0]) as proxy:
        yield proxy
        proxy.shutdown()


def point(front: Proxy, hint: str, member: str) -> None:
    """Makes `front` name `hint` in each reply, as the address of `member`."""

    def rule(call: Call) -> Answer:
        if "/proof?" in call.target:
            call.target = f"{call.target.partition('?')[0]}?member={member}"
        answer = call.forward()
        answer.headers["rootline-route"] = hint
        return answer

    front.rule = rule


def closing(answer: Answer) -> Answer:
    answer.headers["connection"] = "close"
    return answer


def count(proxy: Proxy, part: str) -> int:
    return sum(part in call.target for call in proxy.calls)


def append_until(w: Writer, done: Callable[[], bool]) -> int:
    """Appends one node at a time, and returns how many."""
    deadline, start = time.monotonic() + 60, w.durable_until
    while not done():
        assert time.monotonic() < deadline, "it never happened"
        w.wait_durable(w.append(None), timeout=60)
    return w.durable_until - start


def append_at_no_cost(front: Proxy, tree: Tree, ca_file: Path | None = None) -> None:
    """Goes on until the second try to prove the hint, so that the first has surely ended."""
    with Client(front.url, token="secret", ca_file=ca_file).tree(tree.name).writer() as w:
        appended = append_until(w, lambda: count(front, "/proof?") >= 2)
    assert count(front, "/nodes") == tree.describe().nodes == appended


def test_a_member_gets_the_appends_until_a_stranger_has_its_address(
    tree: Tree, proxy: Proxy, hinted: Proxy
) -> None:
    point(proxy, hinted.url, hinted.node)
    with Client(proxy.url, token="secret").tree(tree.name).writer(in_flight=1) as w:
        appended = append_until(w, lambda: count(hinted, "/nodes") >= 3)
        assert hinted.calls[-1].headers["Authorization"] == "Bearer secret"

        # The member's connections end with it.
        hinted.rule, hinted.calls = lambda call: closing(call.forward()), []
        appended += append_until(w, lambda: bool(hinted.calls))
        hinted.rule, hinted.calls = lambda call: Answer(200, {}, b"{}"), []
        appended += append_until(w, lambda: len(hinted.calls) >= 2)
    assert not any("Authorization" in call.headers or call.body for call in hinted.calls)
    assert tree.describe().nodes == appended


def test_the_writers_of_a_failed_owner_do_not_all_go_to_the_first_url(
    tree: Tree, proxy: Proxy, hinted: Proxy
) -> None:
    point(proxy, hinted.url, hinted.node)
    hinted.rule = lambda call: refusal(503, "unavailable")
    for _ in range(30):
        with Client([proxy.url, hinted.url, proxy.node]).tree(tree.name).writer() as w:
            w.append(None)
    assert count(hinted, "/nodes") == tree.describe().nodes == 30
    assert 0 < count(proxy, "/nodes") < 30


def test_a_foreign_hint_gets_no_token_and_no_nodes(tree: Tree, proxy: Proxy, hinted: Proxy) -> None:
    point(proxy, hinted.url, hinted.node)
    hinted.rule = lambda call: Answer(200, {}, b"{}")
    append_at_no_cost(proxy, tree)
    assert count(hinted, "/v1/proof/") == len(hinted.calls) > 0
    assert not any("Authorization" in call.headers for call in hinted.calls)


@pytest.mark.parametrize("kind", ["silent", "refusing", "malformed"])
def test_a_useless_hint_costs_nothing(cluster: Cluster, tree: Tree, proxy: Proxy, kind: str) -> None:
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        if kind == "silent":
            reserved.listen()
        port = "port" if kind == "malformed" else reserved.getsockname()[1]
        point(proxy, f"http://127.0.0.1:{port}", cluster.urls("ingest")[0])
        append_at_no_cost(proxy, tree)


@pytest.mark.parametrize("is_trusted", [False, True])
def test_a_hint_is_followed_over_tls_only_if_its_certificate_is_trusted(
    cluster: Cluster, tree: Tree, proxy: Proxy, tmp_path: Path, is_trusted: bool
) -> None:
    authority, tls = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.cert_pem.write_to_path(str(tmp_path / "ca"))
    (authority if is_trusted else trustme.CA()).issue_cert("127.0.0.1").configure_cert(tls)
    with Proxy(cluster.urls("ingest")[0], tls) as secure:
        point(proxy, secure.url, secure.node)
        if is_trusted:
            with Client(proxy.url, ca_file=tmp_path / "ca").tree(tree.name).writer() as w:
                assert append_until(w, lambda: count(secure, "/nodes") > 0) == tree.describe().nodes
        else:
            append_at_no_cost(proxy, tree, tmp_path / "ca")
            assert secure.calls == []
        secure.shutdown()


@pytest.mark.parametrize("field", [None, 0, 1, 2, 3])
def test_a_200_acknowledges_only_with_a_receipt_for_this_tree_and_batch(
    tree: Tree, proxy: Proxy, field: int | None
) -> None:
    def misname(call: Call) -> Answer:
        answer = call.forward()
        receipt = answer.headers.pop("rootline-receipt").split()
        if field is not None:
            receipt[field] += "0"
            answer.headers["rootline-receipt"] = " ".join(receipt)
        return answer

    with Client(proxy.url).tree(tree.name).writer() as w:
        w.wait_durable(w.append(None))
        proxy.rule = misname
        node = w.append(None)
        while count(proxy, "/nodes") < 3:
            with pytest.raises(rootline.Unavailable):
                w.wait_durable(timeout=0.02)
        with pytest.raises(rootline.Unavailable, match="without a receipt"):
            w.wait_durable(timeout=0)
        assert w.durable_until == node
        proxy.rule = lambda call: call.forward()


def test_a_receipt_of_another_incarnation_ends_the_writer(tree: Tree, proxy: Proxy) -> None:
    def restore(call: Call) -> Answer:
        answer = call.forward()
        name, _, *ids = answer.headers["rootline-receipt"].split(" ")
        answer.headers["rootline-receipt"] = " ".join([name, "0" * 16, *ids])
        return answer

    w = Client(proxy.url).tree(tree.name).writer()
    proxy.rule = restore
    with pytest.raises(rootline.Conflict, match="was restored"):
        w.wait_durable(w.append(None))
    assert w.durable_until == w.first_id


def test_a_late_or_retried_drop_spares_the_next_tree(client: Client, tree: Tree, proxy: Proxy) -> None:
    def lose_the_reply_and_create_again(call: Call) -> Answer | None:
        answer = call.forward()
        if call.method == "DELETE" and answer.status == 200:
            client.create_tree(tree.name)
            return None
        return answer

    proxy.rule = lose_the_reply_and_create_again
    Client(proxy.url, retry_for=5).drop_tree(tree.name)
    assert [call.forward().status for call in proxy.calls if call.method == "DELETE"] == [404, 404]
    assert tree.name in client.trees()

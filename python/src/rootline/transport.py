"""HTTP to a cluster: which node to ask, how long to wait, and when to ask again."""

import encodings.idna  # noqa: F401  # Sockets load it at first use, which a destructor at shutdown cannot.
import json
import operator
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cache, partial
from typing import Any, Self, TypeVar
from urllib.parse import quote, urlencode

from rootline import errors, exits, forks, greenlets, tokens
from rootline.bell import sleep
from rootline.connections import FAILURES, CannotConnect, Pool, Proof
from rootline.hints import Hints
from rootline.host import http, os, ssl, time
from rootline.in_flight import PathsInFlight
from rootline.parallel import beside_greenlets
from rootline.responses import Response
from rootline.waits import tls_context

T = TypeVar("T")

ARROW = "application/vnd.apache.arrow.stream"
#: How long a node that failed is passed over while there are others.
SHUN_S = 10.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.02, 1.0
#: A writer's threads sleep through a pause, so a proxy cannot ask for a longer one.
LONGEST_ASKED_PAUSE_S = 10.0
LONGEST_SILENCE_S = 120.0
#: A node works on a question for up to 120 s, and is silent meanwhile.
QUESTION_S = 130.0
CHALLENGE_TIMEOUT_S = 2.0


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    query: Mapping[str, str | bytes | int | None] = field(default_factory=dict)
    headers: Mapping[str, str] = field(default_factory=dict)
    body: bytes | None = None
    #: How long a node may stay silent before another is tried. It doubles each time that this happens.
    silence_s: float = 10.0
    #: A POST that only reads.
    only_reads: bool = False
    #: It may go to another node than the usual one, if that would answer sooner.
    is_path: bool = False

    @property
    def is_question(self) -> bool:
        return self.method == "GET" or self.only_reads

    def target(self) -> str:
        given = [
            (name, _parameter(name, one))
            for name, value in self.query.items()
            for one in (value if name.startswith("also_") and isinstance(value, list | tuple) else [value])
            if one is not None
        ]
        return f"{self.path}?{urlencode(given, quote_via=quote)}" if given else self.path


def _parameter(name: str, value: Any) -> bytes | int:
    """`urlencode` would send any other object's `str`, which the server would search for in vain."""
    if isinstance(value, str):
        return value.encode()  # As the writer does. The `str` of a member of an `Enum` is its name.
    if isinstance(value, bytes | bytearray | memoryview):
        return bytes(value)
    try:
        return operator.index(value)
    except TypeError:
        raise TypeError(f"{name} cannot be {value!r:.80}") from None


@dataclass(frozen=True)
class Reply:
    url: str
    #: Their names are in title case.
    headers: Mapping[str, str]
    response: Response

    def body(self) -> bytes:
        return self.response.read()

    def read_into(self, view: memoryview) -> int:
        """Fewer bytes only at the end of a whole reply."""
        count = self.response.readinto(view)
        if count < len(view) and self.response.length:
            raise http.IncompleteRead(b"", self.response.length)
        return count

    def json(self) -> Any:
        body = self.body()
        try:
            return json.loads(body)
        except ValueError:
            if not self.response.has_marked_end() and body[:1] in b"{":
                raise http.IncompleteRead(body) from None
            raise errors.UnexpectedReply(f"{self.url} is not a Rootline node: {body[:80]!r}") from None


def _ask_health(pool: Pool, timeout_s: float = CHALLENGE_TIMEOUT_S) -> int:
    def status(response: Response) -> int:
        response.read()
        return response.status

    return beside_greenlets(partial(pool.exchange, "GET", "/healthz", {}, None, timeout_s, status))


def _is_alive(pool: Pool) -> bool:
    try:
        return _ask_health(pool) == 200
    except FAILURES:
        return False


def _answers_within(pool: Pool, seconds: float) -> bool:
    try:
        return bool(_ask_health(pool, min(seconds, CHALLENGE_TIMEOUT_S)))
    except FAILURES:
        return False


@dataclass(frozen=True)
class _Connections:
    """One process's own. A forked child that shared its parent's sockets would read the parent's replies."""

    given: Mapping[str, Pool]
    hints: Hints
    paths: Mapping[str, PathsInFlight]


class Transport:
    """Safe to share between threads, to inherit through a fork, and to pickle."""

    def __init__(
        self,
        urls: Sequence[str],
        headers: Mapping[str, str],
        ca_file: str | None,
        retry_for: float,
        token_name: str = "",
        has_worked: bool = False,
    ) -> None:
        """A pickle gives `token_name` in place of the header `Authorization`."""
        self.retry_for = retry_for
        self.urls = urls
        self._headers = dict(headers)
        self._token = self._headers.pop("Authorization", "").removeprefix("Bearer ")
        self._token_name = token_name or tokens.name_of(self._token)
        self._is_unpickled = bool(token_name)
        self._tls = cache(partial(tls_context, ca_file))
        self._ca_file = ca_file
        if ca_file:  # A bad file fails here, and not in a retry.
            with forks.held_back():
                self._tls()
        #: Whether any call has succeeded, which shows that the URLs are a cluster's.
        self._has_worked = has_worked
        self._failed_at: dict[str, float] = {}
        self._untrusted: set[str] = set()
        self._by_process: dict[int, _Connections] = {}

    def __reduce__(self) -> tuple[type[Self], tuple[object, ...]]:
        name = self._token_name if self._is_unpickled else tokens.name_of(self._token)
        return type(self), (self.urls, self._headers, self._ca_file, self.retry_for, name, self._has_worked)

    def json(self, method: str, path: str, **query: str | bytes | int | None) -> Any:
        return self.call(Request(method, path, query), Reply.json)

    def call(
        self,
        request: Request,
        read: Callable[[Reply], T],
        *,
        route: str | None = None,
        try_again: Callable[[errors.RetryableError], bool] | None = None,
        setbacks: list[errors.RetryableError] | None = None,
    ) -> T:
        """Sends `request` until `read` accepts a 200, first to `route` if that is given or proven.

        A retryable error is raised after `retry_for` seconds, or, given `try_again`, once that says no.
        The errors that are retried are added to `setbacks`.
        """
        exits.put_libraries_back()
        began = time.monotonic()
        deadline, pause, silence = began + self.retry_for, FIRST_PAUSE_S, request.silence_s
        while True:
            url, pool = self._choose(route)
            try:
                if not request.is_path:
                    return self._send(url, pool, request, silence, read)
                url, pool = self._quickest_for_path(url)
                ask = partial(self._send, url, pool, request, silence, read)
                return self._connections().paths[url].run(ask)
            except errors.RetryableError as error:
                # Another node would only forward an append to the same busy owner.
                is_at_owner = isinstance(error, errors.Overloaded) and url == route
                if not (is_at_owner or isinstance(error, errors.SequenceGap | errors.ParentPending)):
                    self._failed_at[url] = time.monotonic()
                if isinstance(error, errors.Unavailable):
                    self._connections().hints.forget(url)
                has_timed_out = isinstance(error.__cause__, TimeoutError)
                may_be_slow = has_timed_out and request.silence_s < silence < LONGEST_SILENCE_S
                if has_timed_out:
                    silence = min(2 * silence, LONGEST_SILENCE_S)
                asked = min(error.retry_after, LONGEST_ASKED_PAUSE_S)
                wait = max(asked, pause) * (1 + os.urandom(1)[0] / 512)
                if not (try_again(error) if try_again else time.monotonic() + wait < deadline):
                    # Only as the last resort: behind a balancer, the node that is alive may be another one.
                    if request.is_question and may_be_slow and _is_alive(pool):
                        return self._send(url, pool, request, QUESTION_S, read)
                    raise
                if setbacks is not None:
                    setbacks.append(error)
                sleep(wait)
                pause = min(2 * pause, LONGEST_PAUSE_S)
                if request.is_question:
                    age = {"Rootline-Age-Ms": f"{1000 * (time.monotonic() - began):.0f}"}
                    request = replace(request, headers={**request.headers, **age})

    def take_hint(self, tree: str, reply: Reply) -> str | None:
        """Where a reply says that the stream's owner is. Calls go on as before until that is proven."""
        route = reply.headers.get("Rootline-Route")
        # A hint must not take a token from HTTPS to plain HTTP.
        if not route or not route.startswith(("https://", reply.url.partition("//")[0] + "//")):
            return None
        if route not in self.urls:
            self._connections().hints.consider(route, lambda: self._prove(tree, route))
        return route

    def close(self) -> None:
        self._by_process = {}  # A pool closes its connections once it is collected.

    def _prove(self, tree: str, url: str) -> Pool:
        # Not through `call`: a node that cannot vouch is not to be passed over for that.
        request = Request("GET", f"/v1/trees/{tree}/proof", {"member": url})
        proof = self._send(*self._choose(None), request, request.silence_s, Reply.json)
        pool = Pool(url, self._tls, Proof(proof["challenge"], proof["answer"]))
        _ask_health(pool)
        return pool

    def _choose(self, route: str | None) -> tuple[str, Pool]:
        """The first node that has not failed lately, or else the one that failed longest ago."""
        connections = self._connections()
        candidates, forgiven = list(connections.given.items()), time.monotonic() - SHUN_S
        # All of an owner's writers leave it together, and one node could not forward for them all.
        if route and self._failed_at.get(route, forgiven) > forgiven:
            candidates.sort(key=lambda _: os.urandom(2))
        if route and (pool := connections.given.get(route) or connections.hints.proven.get(route)):
            candidates.insert(0, (route, pool))
        return min(candidates, key=lambda node: max(self._failed_at.get(node[0], forgiven), forgiven))

    def _quickest_for_path(self, usual: str) -> tuple[str, Pool]:
        """The `usual` node, unless paths pile up there while another would answer sooner."""
        connections, forgiven = self._connections(), time.monotonic() - SHUN_S
        paths = connections.paths
        sound = (url for url in paths if self._failed_at.get(url, forgiven) <= forgiven)
        better = (url for url in sound if paths[usual].should_yield_to(paths[url]))
        url = min(better, key=lambda url: paths[url].expected_s(), default=usual)
        return url, connections.given[url]

    def _is_frozen(self, url: str, pool: Pool, seconds: float) -> bool:
        """Whether it fails a probe that the next node answers much sooner. An overload slows both alike."""
        forgiven, given = time.monotonic() - SHUN_S, self._connections().given
        others = [
            other for other in given if other != url and self._failed_at.get(other, forgiven) <= forgiven
        ]
        return (
            bool(others)
            and not _answers_within(pool, seconds)
            and _answers_within(given[others[0]], seconds / 4)
        )

    def _connections(self) -> _Connections:
        if not (connections := self._by_process.get(os.getpid())):
            given = {url: Pool(url, self._tls) for url in self.urls}
            connections = _Connections(given, Hints(), {url: PathsInFlight() for url in given})
            self._by_process = {os.getpid(): connections}
        return connections

    def _send(
        self,
        url: str,
        pool: Pool,
        request: Request,
        silence_s: float,
        read: Callable[[Reply], T],
    ) -> T:
        def check_and_read(response: Response) -> T:
            reply = Reply(url, {name.title(): value for name, value in response.getheaders()}, response)
            self._untrusted.discard(url)
            try:
                if response.status != 200:
                    raise errors.from_reply(url, response.status, reply.headers, reply.body())
                answer = read(reply)
            except errors.UnexpectedReply as page:
                # A gateway that has no node to send to may answer 404, redirect, or show a page.
                if self._has_worked and response.status != 400:
                    raise errors.Unavailable(str(page)) from None
                raise
            self._has_worked = True
            return answer

        headers = {"User-Agent": "rootline-python", **self._headers, **request.headers}
        # Not looked up earlier: a spawned worker gets its settings only after its arguments are unpickled.
        if token := tokens.named(self._token_name) if self._is_unpickled else self._token:
            headers["Authorization"] = f"Bearer {token}"
        may_move = request.is_question and len(self.urls) > 1 and self.retry_for >= silence_s
        is_awaited = True

        def is_hopeless(seconds: float) -> bool:
            return not is_awaited or (may_move and self._is_frozen(url, pool, seconds))

        is_frozen = is_hopeless if may_move or greenlets.may_yield() else None
        sent = request.method, request.target(), headers, request.body
        try:
            return beside_greenlets(lambda: pool.exchange(*sent, silence_s, check_and_read, is_frozen))
        except CannotConnect as cause:
            raise errors.Unavailable(f"cannot connect to {url}: {cause}") from None
        except FAILURES as cause:
            # A refused certificate fails the call only if no given node is left.
            if url in self.urls and isinstance(cause, ssl.SSLCertVerificationError):
                advice = "pass its authority's certificate as ca_file"
                self._untrusted.add(url)
                error = errors.TlsError if self._untrusted.issuperset(self.urls) else errors.Unavailable
                raise error(f"{url} is not trusted ({cause}); {advice}") from cause
            raise errors.Unavailable(f"no whole reply from {url}: {cause!r}") from cause
        finally:
            is_awaited = False  # As after a `gevent.Timeout`.

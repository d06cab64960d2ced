"""HTTP to a cluster: which node to ask, how long to wait, and when to ask again."""

import json
import os
import random
import ssl
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

import urllib3

from rootline import errors
from rootline.connections import READ_BUFFER_BYTES, new_pools

T = TypeVar("T")

ARROW = "application/vnd.apache.arrow.stream"
#: How long a node that failed is passed over while there are others.
SHUN_S = 10.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.02, 1.0
#: A writer's threads sleep through a pause, so a proxy cannot ask for a longer one.
LONGEST_ASKED_PAUSE_S = 10.0
LONGEST_SILENCE_S = 120.0


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    query: Mapping[str, str | bytes | int | None] = field(default_factory=dict)
    headers: Mapping[str, str] = field(default_factory=dict)
    body: bytes | None = None
    #: How long a node may stay silent before another is tried. It doubles each time that this happens.
    silence_s: float = 10.0
    #: The reply is handed over once its headers have come, for its chunks to be read to their end.
    streams: bool = False

    def target(self) -> str:
        query = urlencode({k: v for k, v in self.query.items() if v is not None}, quote_via=quote)
        return f"{self.path}?{query}" if query else self.path


@dataclass(frozen=True)
class Reply:
    url: str
    response: urllib3.BaseHTTPResponse

    @property
    def headers(self) -> Mapping[str, str]:
        return self.response.headers

    def chunks(self) -> Iterator[bytes]:
        return self.response.stream(READ_BUFFER_BYTES)

    def json(self) -> Any:
        body = self.response.data
        try:
            return json.loads(body)
        except ValueError:
            raise errors.UnexpectedReply(f"{self.url} is not a Rootline node: {body[:80]!r}") from None


class Transport:
    """Safe to share between threads, and to inherit through a fork."""

    def __init__(
        self, urls: Sequence[str], headers: Mapping[str, str], tls: ssl.SSLContext | None, retry_for: float
    ) -> None:
        self.retry_for = retry_for
        self._urls = urls
        self._headers = headers
        self._tls = tls
        self._failed_at: dict[str, float] = {}
        self._pools: dict[int, urllib3.PoolManager] = {}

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
        """Sends `request` until `read` accepts a 200, first to `route` if there is one.

        A retryable error is raised after `retry_for` seconds, or, given `try_again`, once that says no.
        The errors that are retried are added to `setbacks`.
        """
        deadline = time.monotonic() + self.retry_for
        pause, silence = FIRST_PAUSE_S, request.silence_s
        while True:
            url = self._choose(route)
            try:
                return self._send(url, request, silence, read)
            except errors.RetryableError as error:
                if not isinstance(error, errors.SequenceGap):
                    self._failed_at[url] = time.monotonic()
                if isinstance(error.__cause__, urllib3.exceptions.TimeoutError | TimeoutError):
                    silence = min(2 * silence, LONGEST_SILENCE_S)
                asked = min(error.retry_after, LONGEST_ASKED_PAUSE_S)
                wait = max(asked, pause) * random.uniform(1, 1.5)
                if not (try_again(error) if try_again else time.monotonic() + wait < deadline):
                    raise
                if setbacks is not None:
                    setbacks.append(error)
                time.sleep(wait)
                pause = min(2 * pause, LONGEST_PAUSE_S)

    def close(self) -> None:
        self._pool().clear()

    def _choose(self, route: str | None) -> str:
        """The first node that has not failed lately, or else the one that failed longest ago."""
        # A hint must not take a token from HTTPS to plain HTTP.
        usable = route and (route.startswith("https://") or self._urls[0].startswith("http://"))
        candidates = [route, *self._urls] if route and usable else self._urls
        forgiven = time.monotonic() - SHUN_S
        return min(candidates, key=lambda url: max(self._failed_at.get(url, forgiven), forgiven))

    def _pool(self) -> urllib3.PoolManager:
        # A forked child that shared its parent's sockets would read the parent's replies.
        pid = os.getpid()
        if pid not in self._pools:
            self._pools = {pid: new_pools(self._tls)}
        return self._pools[pid]

    def _send(self, url: str, request: Request, silence_s: float, read: Callable[[Reply], T]) -> T:
        try:
            response = self._pool().request(
                request.method,
                url + request.target(),
                body=request.body,
                headers={**self._headers, **request.headers},
                timeout=silence_s,
                retries=False,
                redirect=False,
                preload_content=not request.streams,
            )
            try:
                if response.status != 200:
                    raise errors.from_reply(url, response.status, response.headers, response.data)
                return read(Reply(url, response))
            finally:
                # A connection is in the pool again once its reply is read. This closes one that is not.
                response.close()
                response.release_conn()
        except urllib3.exceptions.NewConnectionError as cause:
            raise errors.Unavailable(f"cannot connect to {url}: {cause.__cause__}") from None
        except urllib3.exceptions.HTTPError as cause:
            if cause.args and isinstance(cause.args[0], ssl.SSLCertVerificationError):
                advice = "pass its authority's certificate as ca_file"
                raise errors.TlsError(f"{url} is not trusted ({cause}); {advice}") from cause
            raise errors.Unavailable(f"no whole reply from {url}: {cause}") from cause

"""The connection to a cluster, and the calls that are not about one tree."""

import json
import math
import os
from collections.abc import Mapping, Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlsplit

from rootline import tokens
from rootline.batch import exact_text
from rootline.bell import sleep
from rootline.errors import BadRequest, Conflict, RetryableError, UnknownTree
from rootline.filters import Kinds, kind_names
from rootline.held import HeldPaths
from rootline.reports import MemberStatus, PruneResult, from_json
from rootline.transport import Reply, Request, Transport
from rootline.tree import Tree

DEFAULT_URL = "http://127.0.0.1:7400"
POLL_S = 0.5


class Client:
    """A cluster. Safe to share between threads and to pickle; nothing is sent until the first call.

    Args:
        url: One or more ingest or query nodes, as a list or joined by commas. They are used in order,
            and one that fails is passed over. Default: `ROOTLINE_URL`, or else a local cluster.
        token: Default: `ROOTLINE_TOKEN`.
        ca_file: PEM certificates to trust instead of the system's. Default: `ROOTLINE_CA_FILE`.
        caller: The name under which the server shares out its capacity.
        retry_for: Seconds for which a call is retried before its retryable error is raised.
        cache_bytes: Memory for recent paths, so that only the rest of a related one is fetched. With 0, none
            are kept on disk either, in the folder that `ROOTLINE_PATH_CACHE` can name or turn `off`.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        caller: str | None = None,
        retry_for: float = 30.0,
        cache_bytes: int = 256 << 20,
    ) -> None:
        if cache_bytes < 0:
            raise BadRequest(f"cache_bytes is {cache_bytes}; use 0 for no cache")
        self._held = HeldPaths.of_this_user(cache_bytes)
        urls = _parse_urls((os.environ.get("ROOTLINE_URL") or DEFAULT_URL) if url is None else url)
        headers = {}
        if token := tokens.from_environment() if token is None else token.strip():
            headers["Authorization"] = "Bearer " + _header_text("token", token)
        if caller:
            headers["Rootline-Caller"] = _header_text("caller", caller)
        ca_file = ca_file or os.environ.get("ROOTLINE_CA_FILE")
        self._transport = Transport(
            urls, headers, str(Path(ca_file).absolute()) if ca_file else None, retry_for
        )

    def tree(self, name: str) -> Tree:
        """A handle to a tree that exists already."""
        return Tree(self._transport, self._held, name)

    def create_tree(self, name: str, *, partitions: int | None = None) -> Tree:
        """Creates the tree unless it exists. `partitions` also grows a live tree."""
        tree = self.tree(name)
        self._transport.json("PUT", f"/v1/trees/{tree.name}", partitions=partitions)
        return tree

    def drop_tree(self, name: str) -> None:
        """Deletes the tree that has this name now. However late a request arrives, it drops no later one."""
        path, seen = self._identify(name)
        setbacks: list[RetryableError] = []
        try:
            self._transport.call(Request("DELETE", path, seen), Reply.json, setbacks=setbacks)
        except UnknownTree:
            if not setbacks:  # Otherwise an earlier attempt may have dropped it and lost its reply.
                raise

    def close_tree(self, name: str) -> None:
        """Ends the tree's appends for good. It keeps what was acknowledged, and new nodes raise `Closed`."""
        path, seen = self._identify(name)
        while True:
            try:
                self._transport.call(Request("POST", f"{path}/close", seen), Reply.json)
                return
            except Conflict:  # It replaces nothing, and its caller still wants it.
                seen = self._look_again(name, seen)

    def prune_tree(
        self,
        name: str,
        *,
        keep: Kinds = None,
        sample: Mapping[str, float] | None = None,
        dry_run: bool = False,
    ) -> PruneResult:
        """Reduces a closed tree to the paths to events of the kinds in `keep`, and waits for that.

        `sample={"pass": 0.01}` also keeps one in a hundred of that kind. Other nodes then raise `Removed`.
        """
        path, seen = self._identify(name)
        request = {"keep": _keep(keep, sample), "dry_run": dry_run}
        poll = Request("GET", f"{path}/prune", {"incarnation": seen["incarnation"]})
        while True:
            begun = self._send("POST", f"{path}/prune", seen, request)
            while (status := self._transport.call(poll, Reply.json)) == begun:
                sleep(POLL_S)
            # Otherwise someone else's request has taken its place.
            if status and {**status, "result": None} == begun:
                return from_json(PruneResult, status["result"])
            seen = self._look_again(name, seen)

    def retain_tree(
        self,
        name: str,
        *,
        after: timedelta | None,
        drop: bool = False,
        keep: Kinds = None,
        sample: Mapping[str, float] | None = None,
    ) -> None:
        """Has the cluster drop or prune the tree once it has had no append for so long. `None`: never.

        The tree is first due for as long again, or for a day if that is less. An append still keeps it.
        Raises `Conflict` if, during the call, someone sets another policy or the last one prunes the tree.
        """
        path, seen = self._identify(name)
        if after is None:
            self._transport.call(Request("DELETE", f"{path}/policy", seen), Reply.json)
            return
        kept = None if keep is None and sample is None else _keep(keep, sample)
        policy = {"after_s": math.ceil(after.total_seconds()), "drop": drop, "keep": kept}
        self._send("PUT", f"{path}/policy", seen, policy)

    def trees(self) -> list[str]:
        return list(self._transport.json("GET", "/v1/trees")["trees"])

    def status(self) -> list[MemberStatus]:
        """The cluster's live nodes."""
        members = self._transport.json("GET", "/v1/status")["members"]
        return [from_json(MemberStatus, member) for member in members]

    def close(self) -> None:
        """Closes idle connections."""
        self._transport.close()

    def _identify(self, name: str) -> tuple[str, dict[str, Any]]:
        """The tree's path, and the parameters by which a late request spares later trees and changes."""
        path = f"/v1/trees/{self.tree(name).name}"
        found = self._transport.json("GET", f"{path}/incarnation")
        return path, {key: found[key] for key in ("incarnation", "revision") if found.get(key)}

    def _look_again(self, name: str, seen: dict[str, Any]) -> dict[str, Any]:
        return {**self._identify(name)[1], "incarnation": seen["incarnation"]}

    def _send(self, method: str, path: str, seen: dict[str, Any], body: object) -> Any:
        request = Request(method, path, seen, body=json.dumps(body).encode())
        return self._transport.call(request, Reply.json)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


def _keep(kinds: Kinds, sample: Mapping[str, float] | None) -> dict[str, Any]:
    return {"kinds": kind_names(kinds) or [], "sample": dict(sample or {})}


def _parse_urls(given: str | Sequence[str]) -> list[str]:
    urls = [url.strip().rstrip("/") for url in (given.split(",") if isinstance(given, str) else given)]
    for url in urls or [""]:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.port == 0:
            raise BadRequest(f"{url!r} is not a node's URL, such as {DEFAULT_URL}")
    return urls


def _header_text(name: str, text: str) -> str:
    if not (text.isascii() and text.isprintable()):
        raise BadRequest(f"the {name} must be printable ASCII")
    return exact_text(text)

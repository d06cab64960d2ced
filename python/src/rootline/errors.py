"""The errors, sorted by the caller's next move: repeat the call, or change something first."""

import copy
import json
from collections.abc import Mapping, Sequence
from email.utils import mktime_tz, parsedate_tz
from typing import ClassVar, TypeVar

from rootline.host import time

E = TypeVar("E", bound=BaseException)


class RootlineError(Exception):
    """Every error is either a `RetryableError` or a `FinalError`."""

    code: ClassVar[str]
    retryable: ClassVar[bool]
    #: Finds the request in the server's log.
    request_id: str | None = None


class RetryableError(RootlineError):
    """The same call may succeed later. The client has already retried it for `retry_for` seconds."""

    retryable = True
    #: The pause that the server asked for, in seconds.
    retry_after: float = 0.0


class FinalError(RootlineError):
    """Repeating the call will not help."""

    retryable = False


class Overloaded(RetryableError):
    code = "overloaded"


class Unavailable(RetryableError):
    """No node answered, or the one that did cannot reach what it needs."""

    code = "unavailable"


class SequenceGap(RetryableError):
    """An earlier batch of the stream is not saved."""

    code = "sequence_gap"
    next_id: int | None = None


class ParentPending(RetryableError):
    """A parent in another stream is not saved yet."""

    code = "parent_pending"
    parent: int | None = None


class IncompleteReply(RetryableError):
    """A reply was not the whole of what was asked for, so none of it is returned."""

    code = "incomplete_reply"


class BadRequest(FinalError, ValueError):
    code = "bad_request"


class TooLarge(FinalError, ValueError):
    code = "too_large"


class Unauthorized(FinalError):
    code = "unauthorized"


class Forbidden(FinalError):
    code = "forbidden"


class UnknownTree(FinalError):
    code = "unknown_tree"


class UnknownNode(FinalError):
    code = "unknown_node"


class UnknownParent(FinalError):
    code = "unknown_parent"
    parent: int | None = None


class Conflict(FinalError):
    """An id is saved with other content, or its stream is sealed."""

    code = "conflict"


class Closed(FinalError):
    """The tree takes no more nodes."""

    code = "closed"


class Removed(FinalError):
    """Pruning has removed the node, or nodes that the answer would need."""

    code = "removed"


class Corrupt(FinalError):
    code = "corrupt"


class AmbiguousKey(FinalError):
    """A key names several nodes where one is needed."""

    code = "ambiguous_key"
    ids: Sequence[int] = ()


class CallbackFailed(FinalError):
    """A callback of `Writer.durable` raised this error's `__cause__`. The writer's nodes are saved."""

    code = "callback_failed"


class TlsError(FinalError):
    """The server's certificate is not trusted."""

    code = "tls"


class UnexpectedReply(FinalError):
    """What answered does not speak Rootline's protocol. Once a call has succeeded, that is `Unavailable`."""

    code = "unexpected_reply"


class UnknownKindWarning(UserWarning):
    """A filter names a kind that the tree has never seen, which is usually a typo."""


class ThinnedWarning(UserWarning):
    """The tree was pruned, and an answer may lack nodes that were removed."""


_BY_CODE = {kind.code: kind for kind in (*RetryableError.__subclasses__(), *FinalError.__subclasses__())}
#: For a reply that is not Rootline's JSON: one from a proxy, or to a request whose head is too long.
_BY_STATUS: dict[int, type[RootlineError]] = {
    401: Unauthorized,
    403: Forbidden,
    408: Unavailable,
    413: TooLarge,
    414: TooLarge,
    429: Overloaded,
    431: TooLarge,
}


def from_reply(url: str, status: int, headers: Mapping[str, str], body: bytes) -> RootlineError:
    """The error that a reply other than 200 stands for."""
    try:
        fields = json.loads(body)["error"]
        error = _BY_CODE[fields["code"]](fields["message"])
    except (ValueError, KeyError, TypeError):
        kind = _BY_STATUS.get(status, Unavailable if status >= 500 else UnexpectedReply)
        error, fields = kind(f"{url} answered HTTP {status} with {body[:200]!r}"), {}
    error.request_id = headers.get("Rootline-Request-Id")
    if isinstance(error, RetryableError):
        error.retry_after = (fields.get("retry_after_ms") or 0) / 1000 or _retry_after(headers)
    if isinstance(error, SequenceGap) and fields.get("next_id"):
        error.next_id = int(fields["next_id"])
    if isinstance(error, UnknownParent | ParentPending) and fields.get("parent"):
        error.parent = int(fields["parent"])
    return error


def fresh(error: E) -> E:
    """A copy to raise. An error that is kept must not be: its traceback would keep the callers' variables."""
    if not isinstance(error, RootlineError):
        return error
    twin = copy.copy(error)
    twin.__cause__ = error.__cause__
    return twin


def is_same(error: BaseException, other: BaseException | None) -> bool:
    return other is not None and type(error) is type(other) and error.args == other.args


def _retry_after(headers: Mapping[str, str]) -> float:
    pause = headers.get("Retry-After", "").strip()
    if pause.isdecimal():
        return float(pause)
    date = parsedate_tz(pause)
    return max(0, mktime_tz(date) - time.time()) if date else 0

"""The keyword arguments that choose events, and their spelling in a request."""

import operator
from collections.abc import Callable, Iterable, Mapping
from typing import Any, SupportsIndex, TypedDict

from rootline.batch import check_kind, exact_text
from rootline.keys import NodeName, resolve

#: One kind, several joined by commas, or a collection. `None` keeps every event, an empty list none.
Kinds = str | Iterable[str] | None
Parameters = dict[str, str | bytes | int | None]


class Filter(TypedDict, total=False):
    """Chooses events by what they hold. `None` is the same as leaving an argument out."""

    #: The body holds this exact text, or these bytes.
    contains: str | bytes | None
    #: It does not hold this.
    not_contains: str | bytes | None
    #: This matches somewhere in the body. The syntax is that of Rust's `regex` crate.
    regex: str | None
    #: Both ends are included. With either, an event without a time is left out.
    from_time: int | None
    to_time: int | None


class Selection(Filter, total=False):
    """Also chooses them by where they are."""

    #: In this node's subtree, the node included.
    under: NodeName | None
    #: An event of one of these kinds comes earlier on the path; or none does.
    preceded_by: Kinds
    not_preceded_by: Kinds
    #: For both: only earlier events whose body holds this count.
    preceded_by_contains: str | bytes | None
    #: Further conditions, each as `"KINDS"` or `"KINDS:TEXT"`. All must hold.
    also_preceded_by: str | list[str] | None
    also_not_preceded_by: str | list[str] | None
    #: For all of them: only earlier events at most so many depths above count.
    within: int | None
    #: Of this bug, as `Tree.bugs` names it.
    signature: str | None


def exact_number(number: SupportsIndex | None) -> int | None:
    """NumPy's integers wrap around in sums, and Arrow's cannot be compared."""
    return None if number is None else operator.index(number)


def kind_names(kinds: Kinds) -> list[str] | None:
    if kinds is None:
        return None
    names = [name for name in kinds.split(",") if name] if isinstance(kinds, str) else list(kinds)
    for name in names:
        check_kind(name)
    return list(map(exact_text, names))


def of_filter(kinds: Kinds, given: Filter) -> Parameters:
    _refuse_others(given, Filter.__optional_keys__)
    return {"kinds": _joined(kinds), **{name: _checked(name, value) for name, value in given.items()}}


def of_selection(kinds: Kinds, given: Selection, look_up: Callable[[str], int]) -> Parameters:
    _refuse_others(given, Selection.__optional_keys__)
    top = given.get("under")
    parameters = {name: _checked(name, value) for name, value in given.items() if name != "under"}
    return {"kinds": _joined(kinds), **parameters, "under": None if top is None else resolve(top, look_up)}


def _refuse_others(given: Mapping[str, object], known: frozenset[str]) -> None:
    if others := given.keys() - known:
        raise TypeError(
            f"unexpected keyword argument {min(others)!r}; the filters are {', '.join(sorted(known))}"
        )


def _joined(kinds: Kinds) -> str | None:
    names = kind_names(kinds)
    return None if names is None else ",".join(names)


def _checked(name: str, value: Any) -> Any:
    if name == "not_preceded_by" and isinstance(value, str):
        return exact_text(value)  # With any empty kind, which the server refuses.
    if name in ("preceded_by", "not_preceded_by"):
        return _joined(value)
    if name.endswith("contains") and not isinstance(value, str | bytes | bytearray | memoryview | None):
        raise TypeError(f"{name} is one exact text or bytes, not {value!r:.80}")
    if name == "regex" and not isinstance(value, str | None):
        raise TypeError(f"regex is a pattern's text, which the server compiles, not {value!r:.80}")
    return value

"""Draws expressions. `draw` adds their subqueries."""

import random
import re
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TypeVar

from . import forms

T = TypeVar("T")
#: Columns or outputs, each with its type.
Scope = list[tuple[str, str]]

COMMON = "iiiissuub"
COMPARABLE = COMMON + "fdt"


def of_type(scope: Scope, type: str) -> list[str]:
    return [name for name, own in scope if own == type]


def bare(name: str) -> str:
    return name.rpartition(".")[2]


class Expressions:
    def __init__(self, seed: int, ids: list[int]) -> None:
        self.dice, self.ids = random.Random(seed), ids
        #: Queries are either rich in functions or deep, so that each stays small.
        self.has_functions = self.odds(0.35)
        self.has_subqueries = self.odds(0.15 if self.has_functions else 0.5)

    def pick(self, *choices: T) -> T:
        return self.dice.choice(choices)

    def odds(self, share: float) -> bool:
        return self.dice.random() < share

    def type(self) -> str:
        return self.dice.choice(COMPARABLE if self.has_functions else COMMON)

    @contextmanager
    def no_subqueries(self) -> Iterator[None]:
        had, self.has_subqueries = self.has_subqueries, False
        yield
        self.has_subqueries = had

    def fill(self, form: str, scope: Scope, depth: int, type: str = "") -> str:
        drawn: dict[str, list[str]] = {}
        types = {"x": type or self.type(), "y": self.type()}

        def part(match: re.Match[str]) -> str:
            again, letter, back = map(str, match.groups(""))
            if again:
                return drawn[letter][-int(back or 1)]
            if letter.isupper():
                text = self.constant(types["x"] if letter == "X" else letter)
            else:
                text = self.value(scope, types.get(letter, letter), depth)
            drawn.setdefault(letter, []).append(text)
            return text

        return re.sub(r"\{(=?)([a-zA-Z])(?::(\d))?\}", part, form).replace("{{", "{")

    def constant(self, type: str) -> str:
        if type in forms.TYPE_NAMES and self.odds(0.04):
            return f"(NULL::{forms.TYPE_NAMES[type]})"
        if type in "uU":
            id = self.pick(*self.ids) + self.pick(0, 0, 0, 0, 0, 10**7)
            return str(id) if type == "U" else f"({id}::{forms.TYPE_NAMES['u']})"
        return f"({text})" if " " in (text := self.pick(*forms.CONSTANTS[type])) else text

    def value(self, scope: Scope, type: str, depth: int) -> str:
        columns = of_type(scope, type)
        if type == "b" and (depth > 0 or not columns):
            return self.condition(scope, depth)
        if depth > 0 and self.has_subqueries and type in COMMON and self.odds(0.3):
            return self.scalar(scope, type, depth - 1)
        is_computed = self.odds(0.7 if self.has_functions else 0.2) if depth > 0 else type not in COMMON
        if is_computed and depth > -2:
            choices = forms.VALUES[type] if self.has_functions or type not in COMMON else []
            if type not in "lr" and (not choices or (depth > 0 and self.odds(0.25))):
                choices = forms.OF_ANY
            return self.fill(self.pick(*choices), scope, depth - 1, type)
        return self.pick(*columns) if columns and self.odds(0.9) else self.constant(type)

    def condition(self, scope: Scope, depth: int) -> str:
        if depth > 0 and self.has_subqueries and self.odds(0.45):
            return self.search(scope, depth - 1)
        if depth < -1:
            return self.constant("b")
        if kinds := [name for name in of_type(scope, "s") if bare(name) == "kind" and self.odds(0.15)]:
            return self.fill(self.pick("(@ = {K})", "(@ IN ({K}, {K}))"), [], 0).replace("@", kinds[0])
        if (ids := of_type(scope, "u")) and self.odds(0.06):
            return self.fill(self.pick("(@ = {U})", "(@ IN ({U}, {U}, {U}, {U}))"), [], 0).replace(
                "@", ids[0]
            )
        if self.has_functions and self.odds(0.6):
            return self.fill(self.pick(*forms.VALUES["b"]), scope, depth - 1)
        choices = forms.CONDITIONS + forms.CONDITIONS[-4:] * 2 * (depth > 0)
        type = self.pick(*[own for _, own in scope if own in COMPARABLE] or "i")
        return self.fill(self.pick(*choices), scope, depth - 1, self.type() if self.odds(0.2) else type)

    def aggregate(self, scope: Scope, type: str, is_window: bool = False) -> str:
        tables = [forms.AGGREGATES] if is_window or self.odds(0.6) else [forms.GROUP_AGGREGATES]
        choices = [form for table in tables for form in table.get(type, []) + table["x"] * (type not in "lr")]
        form = self.pick(*choices or forms.GROUP_AGGREGATES[type])
        call = self.fill(form, scope, int(self.odds(0.3)), type)
        if tables == [forms.AGGREGATES] and type != "l" and self.odds(0.2):
            call += f" FILTER (WHERE {self.condition(scope, 0)})"
        return call

    def scalar(self, outer: Scope, type: str, depth: int) -> str:
        raise NotImplementedError

    def search(self, outer: Scope, depth: int) -> str:
        raise NotImplementedError

"""Draws queries that have one right answer."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice

from . import forms
from .expressions import COMMON, COMPARABLE, Expressions, Scope, bare, of_type

NODES = [("id", "u"), ("parent", "u"), ("depth", "i"), ("key", "s")]
EVENTS = [*NODES, ("seq", "i"), ("kind", "s"), ("time", "i"), ("body", "s")]
#: So that outputs hide columns, and tables share names.
NAMES = {"u": ["id", "parent"], "i": ["depth", "time", "seq"], "s": ["kind", "key", "body"]}
JOINS = ["JOIN", "JOIN", "INNER JOIN", "LEFT JOIN", "LEFT OUTER JOIN", "RIGHT JOIN", "FULL JOIN"]
SETS = ["UNION", "UNION ALL", "UNION ALL", "EXCEPT", "INTERSECT", "EXCEPT ALL", "INTERSECT ALL"]


@dataclass(frozen=True)
class Query:
    ours: str
    theirs: str
    is_ordered: bool = False

    @staticmethod
    def of(text: str, is_ordered: bool = False) -> "Query":
        def spelled(side: str) -> str:
            spelling, count = text, 1
            while count:
                spelling, count = re.subn("«([^«¦»]*)¦([^«¦»]*)»", side, spelling)
            return spelling

        return Query(spelled(r"\1"), spelled(r"\2"), is_ordered)


class Draw(Expressions):
    def __init__(self, seed: int, ids: list[int]) -> None:
        super().__init__(seed, ids)
        self.tables = 0
        #: A window of this SELECT numbers its rows. A second might number equal rows otherwise.
        self.has_position = False
        self.defined: list[tuple[str, str, Scope]] = []

    def scalar(self, outer: Scope, type: str, depth: int) -> str:
        source, scope = self.source(int(self.odds(0.2)))
        where = self.where(scope, outer, depth)
        with self.no_subqueries():
            if self.odds(0.3):
                value = self.value(scope + outer * self.odds(0.2), type, 0)
                order = self.pick("", f"{self.pick(*scope)[0]} DESC, ") + self.pick("1", "1 DESC")
                limit = self.pick("1", "1", "1 OFFSET 1")
                return f"(SELECT {value} FROM {source}{where} ORDER BY {order} LIMIT {limit})"
            if (ids := of_type(outer, "u")) and self.odds(0.15):
                source, scope = self.table("nodes")
                value = self.value(scope, type, 0)
                return f"(SELECT {value} FROM {source} WHERE {scope[0][0]} = {self.pick(*ids)})"
            value = self.aggregate(scope, type)
            if self.odds(0.2):
                value = f"coalesce({value}, {self.value(outer, type, 0)})"
            return f"(SELECT {value} FROM {source}{where}{self.having(scope) if self.odds(0.25) else ''})"

    def search(self, outer: Scope, depth: int) -> str:
        types, maybe_not = [self.pick(*"uuis") for _ in range(1 + self.odds(0.1))], self.pick("", "NOT ")
        is_exists = self.odds(0.45)
        if self.odds(0.3):
            rows = self.select(int(self.odds(0.4)), [(f"c{at}", it) for at, it in enumerate(types)], outer)[0]
        else:
            source, scope = self.source(int(self.odds(0.3)))
            where = self.where(scope, outer if is_exists or self.odds(0.3) else [], depth)
            rows = f"SELECT {', '.join(self.value(scope, type, 0) for type in types)} FROM {source}{where}"
        if is_exists:
            return f"({maybe_not}EXISTS ({rows}))"
        values = [self.value(outer, type, 0) for type in types]
        if len(types) > 1:
            # DuckDB takes null in a row for a value.
            equal = f"({values[0]} = a AND {values[1]} = b)"
            best = f"max(coalesce(2 * {equal}::int, 1))"
            found = f"CASE {best} WHEN 2 THEN true WHEN 1 THEN NULL ELSE false END"
            theirs = f"({maybe_not}(SELECT {found} FROM ({rows}) pairs (a, b)))"
            return f"«(({', '.join(values)}) {maybe_not}IN ({rows}))¦{theirs}»"
        if self.odds(0.25) and rows.startswith("SELECT"):
            return f"({values[0]} {self.constant('C')} {self.pick('ANY', 'ALL', 'SOME')} ({rows}))"
        return f"({values[0]} {maybe_not}IN ({rows}))"

    def tie(self, left: Scope, right: Scope) -> str:
        for _ in range(9):
            type = self.pick(*"uuuis")
            if (a := of_type(left, type)) and (b := of_type(right, type)):
                return (
                    f"({self.pick(*a)} {self.pick(*['='] * 8, 'IS NOT DISTINCT FROM', '<')} {self.pick(*b)})"
                )
        return "true"

    def where(self, scope: Scope, outer: Scope, depth: int) -> str:
        parts = [self.tie(scope, outer) for share in (0.8, 0.25) if outer and self.odds(share)]
        if outer and self.odds(0.15):
            parts.append(self.condition(scope + outer, 0))
        if self.odds(0.5):
            parts.append(self.condition(scope + outer * self.odds(0.3), depth))
        return " WHERE " + " AND ".join(parts) if parts else ""

    def having(self, scope: Scope) -> str:
        bound = (
            self.scalar([], "i", 0) if self.has_subqueries and self.odds(0.3) else self.pick("0", "1", "3")
        )
        with self.no_subqueries():
            return f" HAVING {self.aggregate(scope, 'i')} {self.pick(*'><=')} {bound}"

    def alias(self) -> str:
        self.tables += 1
        return f"t{self.tables}"

    def table(self, name: str) -> tuple[str, Scope]:
        alias = self.alias()
        return f"{name} {alias}", [
            (f"{alias}.{it}", type) for it, type in (NODES if name == "nodes" else EVENTS)
        ]

    def source(self, depth: int, outer: Scope | None = None) -> tuple[str, Scope]:
        luck = self.dice.random() if depth > 0 else 1
        if luck < 0.35:
            return self.join(depth - 1, outer or [])
        if luck < 0.85:
            return self.derived(depth - 1, outer or [])
        id = self.pick(*self.ids)
        return self.table(self.pick("nodes", "nodes", *["events"] * 4, f"path_to({id})", f"under({id})"))

    def join(self, depth: int, outer: Scope) -> tuple[str, Scope]:
        left, a = self.source(depth, outer)
        if self.odds(0.1):
            (right, b), how = self.derived(depth, a), self.pick("JOIN", "LEFT JOIN", "CROSS JOIN")
            on = "" if how == "CROSS JOIN" else f" ON {self.tie(a, b) if how == 'JOIN' else 'true'}"
            return f"{left} {how} LATERAL {right}{on}" if right.startswith(
                "("
            ) else f"{left} {how} {right}{on}", a + b
        if self.odds(0.03):
            alias, items = self.alias(), f"[{self.value(a, 'i', 0)}, 1]"
            return f"{left} CROSS JOIN unnest({items}) {alias} (item)", [*a, (f"{alias}.item", "i")]
        right, b = self.source(0) if self.odds(0.4) else self.derived(depth, outer)
        names = [bare(name) for name, _ in a]
        shared = [(bare(it), type) for it, type in a if "." in it and names.count(bare(it)) == 1]
        shared = [column for column in shared if column in [(bare(it), type) for it, type in b]]
        if (shared := [it for it in shared if it[1] in COMMON]) and self.odds(0.3):
            keys = self.dice.sample(shared, min(len(shared), self.pick(1, 1, 2)))
            return f"{left} {self.pick(*JOINS)} {right} USING ({', '.join(name for name, _ in keys)})", a + b
        on = " AND ".join(self.tie(a, b) for _ in range(1 + self.odds(0.3)))
        if self.odds(0.4):
            on += f" {self.pick('AND', 'AND', 'AND', 'OR')} {self.condition(a + b, 0)}"
        if self.odds(0.06):
            how = self.pick("SEMI", "ANTI")
            return f"{left} «LEFT ¦»{how} JOIN {right} ON {on}", a
        if self.has_subqueries and self.odds(0.15):
            return f"{left} {self.pick(*JOINS)} {right} ON {on} AND {self.search(self.pick(a, b), 0)}", a + b
        return f"{left} {self.pick(*JOINS)} {right} ON {on}", a + b

    def derived(self, depth: int, outer: Scope) -> tuple[str, Scope]:
        alias = self.alias()
        if self.defined and self.odds(0.4):
            name, _, outputs = self.pick(*self.defined)
        else:
            query, outputs = self.special() if self.odds(0.2) else self.select(depth, None, outer)
            name = f"({query})"
            if (not outer and self.odds(0.25)) or query.startswith("RECURSIVE"):
                name = f"w{alias}"
                self.defined.append((name, query.removeprefix("RECURSIVE").replace("SELF", name), outputs))
        return f"{name} {alias}", [(f"{alias}.{it}", type) for it, type in outputs]

    def special(self) -> tuple[str, Scope]:
        """Tables of shapes that the rest does not draw."""
        (source, scope), form = self.table("events"), self.dice.randrange(10)
        where = self.where(scope, [], 0)
        if form == 0:
            rows = ", ".join(f"({self.constant('i')}, {self.constant('s')})" for _ in range(3))
            return f"SELECT * FROM (VALUES {rows}) v (depth, kind)", [("depth", "i"), ("kind", "s")]
        if form == 1:
            step = self.pick("n.id = r.parent", "n.parent = r.id")
            first = f"SELECT id, parent, 0::bigint AS depth FROM nodes WHERE depth = {self.constant('N')}"
            more = f"SELECT n.id, n.parent, (r.depth + 1) % 3 FROM SELF r JOIN nodes n ON {step}"
            return f"RECURSIVE{first} UNION {self.pick('', 'ALL')} {more}", NODES[:3]
        if form == 2:
            steps = (
                "(SELECT DISTINCT p.kind AS a, c.kind AS b FROM events c JOIN events p ON c.parent = p.id)"
            )
            more = f"SELECT r.body, r.kind, s.b FROM SELF r JOIN {steps} s ON s.a = r.key"
            first = f"SELECT 'follows' AS body, a AS kind, b AS key FROM {steps} s"
            return f"RECURSIVE{first} UNION {more}", [("body", "s"), ("kind", "s"), ("key", "s")]
        if form == 3:
            call, is_path = self.pick(*forms.ALONG_THE_TREE), self.odds(0.6)
            rows = f"(SELECT * FROM {source}{where})"
            seen = "w.id = a.above AND a.id = o.id AND (w.id <> o.id OR w.seq <= o.seq)"
            seen = seen if is_path else "w.id = a.id AND a.above = o.id"
            ours = f"{call} OVER {'path' if is_path else 'subtree'} AS time FROM {rows} w"
            theirs = f"(SELECT {call} FROM {rows} w, ancestry a WHERE {seen}) AS time FROM {rows} o"
            return f"SELECT id, kind, «{ours}¦{theirs}»", [("id", "u"), ("kind", "s"), ("time", "i")]
        if form == 4:
            key, first = self.pick("id", "depth", "kind"), self.pick("time DESC, id, seq", "seq, id")
            shown = [("id", "u"), ("depth", "i"), ("kind", "s"), ("time", "i")]
            rows = f"id, depth, kind, time FROM {source}{where}"
            return f"SELECT DISTINCT ON ({key}) {rows} ORDER BY {key}, {first}", shown
        if form == 5:
            return f"SELECT id, unnest([depth, time]) AS time FROM {source}{where}", [
                ("id", "u"),
                ("time", "i"),
            ]
        if form == 6:
            changes = "«EXCEPT (committed, bytes, body)¦EXCLUDE (body)» REPLACE (depth + 1 AS depth)"
            return f"SELECT * {changes} FROM {source}{where}", EVENTS[:-1]
        if form < 9:
            # Without an order, only the number of rows is certain.
            rows = f"SELECT * FROM ({self.select(self.pick(0, 1), None, [])[0]}){self.limit()}"
            rows = self.pick(rows, f"SELECT 1 FROM ({rows}){self.limit()}", f"({rows}) UNION ALL ({rows})")
            return f"SELECT count(*) AS depth FROM ({rows})", [("depth", "i")]
        return self.merged()

    def merged(self) -> tuple[str, Scope]:
        """The column that a join merges, by its bare name or in *."""
        key = self.pick(("id", "u"), ("depth", "i"), ("kind", "s"), ("time", "i"))
        source, names = "", self.dice.sample(["a", "b", "z"], 3)[: self.pick(2, 2, 3)]
        for name in names:
            inner, scope = self.table("events")
            rows = inner + self.where(scope, [], 0)
            side = f"(SELECT {key[0]}, count(*) AS {name}n FROM {rows} GROUP BY 1) {name}"
            how = self.pick(
                f"{self.pick(*JOINS)} {side} USING ({key[0]})", f"NATURAL {self.pick(*JOINS)} {side}"
            )
            source = side if name == names[0] else f"{source} {how}"
        listed = self.pick("*", ", ".join([key[0], *(f"{name}n" for name in names)]))
        return f"SELECT {listed} FROM {source}{self.where([key], [], 0)}", [
            key,
            *((f"{name}n", "i") for name in names),
        ]

    def window(self, scope: Scope, type: str) -> str:
        def key(name: str) -> str:
            return f"{name}{self.pick('', '', ' DESC')}{self.pick('', '', ' NULLS FIRST', ' NULLS LAST')}"

        plain = [name for name, own in scope if own in COMPARABLE]
        over = self.pick("", f"PARTITION BY {self.pick(*plain)} ")
        if type in forms.RANKS and self.odds(0.25):
            return f"{self.pick(*forms.RANKS[type])} OVER ({over}ORDER BY {key(self.pick(*plain))})"
        # Rows that tie in this order are equal, so it does not matter which gets which value.
        if len(plain) == len(scope) <= 8 and not self.has_position and type != "r" and self.odds(0.5):
            self.has_position = True
            over += f"ORDER BY {', '.join(map(key, self.dice.sample(plain, len(plain))))}"
            frame = self.pick(
                "ROWS 2 PRECEDING", "ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING", "ROWS UNBOUNDED PRECEDING"
            )
            if self.odds(0.4):
                return f"{self.aggregate(scope, type, True)} OVER ({over} {frame})"
            form = self.pick(*forms.BY_POSITION["x"], *forms.BY_POSITION.get(type, []) * 2)
            return f"{self.fill(form, scope, 0, type)} OVER ({over} {frame if '_value' in form else ''})"
        frames = [
            "",
            "",
            "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
            "GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW",
        ]
        if (numbers := of_type(scope, "i")) and self.odds(0.2):
            over += f"ORDER BY {key(self.pick(*numbers))} RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING"
        elif self.odds(0.8):
            over += f"ORDER BY {key(self.pick(*plain))} {self.pick(*frames)}"
        return f"{self.aggregate(scope, type, True)} OVER ({over})"

    def order(self, outputs: Scope) -> str:
        """By all outputs, so that rows which tie are equal."""
        keys = [self.pick(name, name, str(at + 1)) for at, (name, _) in enumerate(outputs)]
        keys = [
            f"{key}{self.pick('', ' DESC')}{self.pick('', ' NULLS FIRST', ' NULLS LAST')}" for key in keys
        ]
        return " ORDER BY " + ", ".join(self.dice.sample(keys, len(keys)))

    def limit(self) -> str:
        rows = self.pick(0, 1, 3, 3, 10, 10, 100, 100)
        return self.pick(
            *[f" LIMIT {rows}"] * 5, f" LIMIT {rows} OFFSET 2", " OFFSET 3", f" FETCH FIRST {rows} ROWS ONLY"
        )

    def outputs(self, types: str = "") -> Scope:
        outputs: dict[str, str] = {}
        for number in range(self.pick(1, 2, 2, 3)):
            type = self.pick(*types) if types and self.odds(0.4) else self.type()
            free = [name for name in NAMES.get(type, []) if name not in outputs]
            outputs[self.pick(*free) if free and self.odds(0.8) else f"c{number}"] = type
        return list(outputs.items())

    def groups(self, scope: Scope, outputs: Scope, is_tied: bool) -> tuple[list[str], str]:
        values, keys = [], []
        for at, (_, type) in enumerate(outputs):
            if of_type(scope, type) and self.odds(0.55):
                values.append(self.pick(*of_type(scope, type)))
                if type == "i" and self.odds(0.2):
                    values[-1] = f"{values[-1]} / 2"
                keys.append(values[-1] if self.odds(0.7) else str(at + 1))
            elif type in "il" or self.odds(0.9):
                values.append(self.aggregate(scope, type))
            else:
                values.append(self.constant(type))
        if self.odds(0.2):
            keys.append(self.pick(*scope)[0])
        tail, listed = "", ", ".join(dict.fromkeys(keys))
        if keys and not is_tied and not any(key.isdigit() or "/" in key for key in keys) and self.odds(0.25):
            sets = self.pick("ROLLUP ({0})", "CUBE ({0})", "GROUPING SETS (({0}), ({1}), ())")
            tail = " GROUP BY " + sets.format(listed, keys[0])
            if outputs[-1][1] == "i" and values[-1] not in keys:
                values[-1] = self.pick(values[-1], f"grouping({keys[0]})")
        elif keys:
            tail = f" GROUP BY {listed}"
        return values, tail + (self.having(scope) if self.odds(0.2) else "")

    def select(self, depth: int, outputs: Scope | None, outer: Scope) -> tuple[str, Scope]:
        outputs, detail = outputs or self.outputs(), 2 if self.has_functions and self.odds(0.5) else 1
        is_exact = all(type in COMPARABLE for _, type in outputs)
        if depth > 0 and is_exact and self.odds(0.15):
            sides = [f"({self.select(depth - 1, outputs, outer)[0]})" for _ in range(2)]
            tail = self.order(outputs) + self.limit() if self.odds(0.15) else ""
            return f" {self.pick(*SETS)} ".join(sides) + tail, outputs
        is_deep = bool(outer) and self.odds(0.3)
        source, scope = self.source(depth, outer if is_deep else [])
        if " JOIN " not in source and not self.has_subqueries and not outer and self.odds(0.5):
            source, scope = source.rsplit(" ", 1)[0], [(bare(name), type) for name, type in scope]
            with self.no_subqueries():
                return self.rest(source, scope, self.where(scope, [], detail), outputs, outer, detail)
        where = self.where(scope, outer, detail)
        if self.odds(0.07):
            other, more = self.source(0)
            where += f" {'AND' if where else 'WHERE'} {self.tie(self.pick(scope, outer or scope), more)}"
            source, scope = f"{source}, {other}", scope + more
        return self.rest(source, scope, where, outputs, outer, detail)

    def rest(
        self, source: str, scope: Scope, where: str, outputs: Scope, outer: Scope, detail: int
    ) -> tuple[str, Scope]:
        luck, tail, is_exact = self.dice.random(), "", all(type in COMPARABLE for _, type in outputs)
        if luck < 0.35:
            values, tail = self.groups(scope, outputs, bool(outer))
        elif luck < 0.55:
            self.has_position = False
            with self.no_subqueries():
                values = [
                    self.value(scope, type, 1) if type == "l" or self.odds(0.5) else self.window(scope, type)
                    for _, type in outputs
                ]
                if not self.has_position and self.odds(0.3):
                    tail = f" QUALIFY {self.window(scope, 'i')} {self.constant('C')} {self.constant('N')}"
        else:
            values = [self.value(scope + outer * self.odds(0.2), type, detail) for _, type in outputs]
        if is_exact and self.odds(0.25):
            tail += self.order(outputs) + (self.limit() if self.odds(0.85) else "")
        shown = ", ".join(f"{value} AS {name}" for value, (name, _) in zip(values, outputs, strict=True))
        distinct = "DISTINCT " if is_exact and self.odds(0.2) else ""
        return f"SELECT {distinct}{shown} FROM {source}{where}{tail}", outputs

    def query(self) -> Query:
        outputs = self.outputs("rl" if self.has_functions else "")
        depth = (
            self.pick(0, 0, 1)
            if self.has_functions
            else self.pick(0, 1, 1, 2)
            if self.has_subqueries
            else self.pick(1, 2, 2, 3)
        )
        text, _ = self.select(depth, outputs, [])
        is_ordered = all(type in COMPARABLE for _, type in outputs) and self.odds(0.4)
        if is_ordered:
            text = f"SELECT * FROM ({text}){self.order(outputs)}{self.pick('', ' LIMIT 4')}"
        if self.defined:
            tables = ", ".join(f"{name} AS ({query})" for name, query, _ in self.defined)
            recurs = any(f"{name} r" in query for name, query, _ in self.defined)
            text = f"WITH {'RECURSIVE ' * recurs}{tables} {text}"
        return Query.of(text, is_ordered)

    def every_form(self) -> Iterator[Query]:
        """Queries that have each form once, and those of `x` once for each type."""
        self.has_functions = self.has_subqueries = False
        scope = [*EVENTS, ("(time / 4::double)", "f"), ("depth::decimal(12, 2)", "d")]
        over = " OVER (PARTITION BY kind ORDER BY depth, id, seq)"
        of_any = {"x": forms.OF_ANY + forms.CONDITIONS}
        for tables, suffix, keys, tail in [
            ([of_any, forms.VALUES], "", "id, seq", ""),
            ([forms.AGGREGATES, forms.GROUP_AGGREGATES], "", "kind", " GROUP BY kind"),
            ([forms.AGGREGATES, forms.RANKS, forms.BY_POSITION], over, "id, seq", ""),
        ]:
            values = (
                self.fill(form, scope, 0, type) + suffix
                for table in tables
                for types, some in table.items()
                for type in ("isubfdt" if types == "x" else types)
                for form in some
            )
            while some_values := list(islice(values, 12)):
                yield Query.of(f"SELECT {keys}, {', '.join(some_values)} FROM events{tail}")

"""Asks a join 100 times, which needs more than the memory that a query begins with. None may get `bad_request`."""

from rig import INSTANT, SMALL, Cluster, append, final, must, node, stream, verdict

NODES = 200_000
JOIN = b"""SELECT count(*), count(DISTINCT c.key), count(c.parent) - count(p.id)
    FROM nodes c LEFT JOIN nodes p ON c.parent = p.id AND c.depth = p.depth + 1"""

c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB")
url = c.url("query0")
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
for start in range(0, NODES, 1000):
    numbers = range(start, start + 1000)
    append(url, "t", [node(first + n, first + n - 1 if n else None, key=f"run-{n}") for n in numbers])
replies = [final(url, "POST", "/v1/trees/t/sql", JOIN) for _ in range(100)]
wrong = [said for status, said, _ in replies if status not in (200, 413)]
print(set(wrong))
verdict(wrong, f"{len(wrong)} of 100 sound queries were refused as mistakes")

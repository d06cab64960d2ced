"""Appends with the Python client, for `rootline chaos --python`. Three writers hand the lineages to one another.

Each line is a node. An empty one is answered with another, once all nodes are saved."""

import json
import sys

import rootline

tree = rootline.Client(retry_for=3600).create_tree(sys.argv[1])
writers = [tree.writer(wait_for_parents=True) for _ in range(3)]
ids: dict[str, int] = {}
for line in sys.stdin:
    if line.strip():
        node, writer = json.loads(line), writers[len(ids) // 100 % len(writers)]
        events = [(node["kind"], node["body"])]
        ids[node["key"]] = writer.append(ids.get(node["parent_key"]), events, key=node["key"])
    else:
        for writer in writers:
            writer.wait_durable()
        print(flush=True)

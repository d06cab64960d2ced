"""The names of a log's objects, which docs/internals/formats.md describes. No script spells them out.

A function that takes a key also takes the path of a request for it, under any prefix."""

import re

# What the key of every copy of a slot contains, for the stand-in store's `key_contains`.
IN_SLOT_KEYS = "log-"
# A partition's folder holds the receipt of each epoch, which is a fence of its history, and the pieces of a backup.
IN_FOLDER_SLOT_KEYS = "/log/"
FENCE_BYTES = 22


def place_of(key):
    """The log and the number of a slot or a fence, whichever copy this is. None for other objects."""
    found = re.search(r"log-[abc]/([^/]+)/([0-9a-f]{16})$", key)
    return found and (found[1], int(found[2], 16))


def is_slot(key):
    return bool(place_of(key))


def is_folder_slot(key):
    return IN_FOLDER_SLOT_KEYS in key


def is_slot_write(method, path):
    return method == "PUT" and is_slot(path)


def is_second_copy_write(method, path):
    return is_slot_write(method, path) and path == copies_of(path)[1]


def is_folder_slot_write(method, path):
    return method == "PUT" and is_folder_slot(path)


def copies_of(slot):
    return [re.sub("log-[abc]/", f"log-{copy}/", slot) for copy in "ab"]


def slots_among(sizes):
    """The first key of each slot that has a copy among these objects. Each log's are in order."""
    return sorted({copies_of(key)[0] for key, size in sizes.items() if is_slot(key) and size > FENCE_BYTES})


def folder_slots_among(keys):
    return sorted(filter(is_folder_slot, keys))


def partition_folder(key):
    """Of the partition that a receipt, a manifest or a run's file belongs to."""
    return re.match(r".*trees/\w+/\d+/", key)[0]


def partition_of(key):
    """The number of the partition that an object belongs to, if it belongs to one."""
    found = re.search(r"trees/\w+/(?:ends/)?(\d+)(?:/|$)", key)
    return found and int(found[1])

"""The names of a log's objects, which docs/formats.md describes. No script spells them out.

A function that takes a key also takes the path of a request for it, under any prefix."""

import re

# What the key of every slot contains, for the stand-in store's `key_contains`.
IN_SLOT_KEYS = "/log/"


def is_slot(key):
    return IN_SLOT_KEYS in key


def is_log_end(key):
    """Whether this is the record of how far a log has come."""
    return "/ends/" in key


def is_slot_write(method, path):
    return method == "PUT" and is_slot(path)


def is_log_end_write(method, path):
    return method == "PUT" and is_log_end(path)


def slots_among(keys):
    """Each log's are in order."""
    return sorted(filter(is_slot, keys))


def log_of(slot):
    """What the keys of all slots of its log begin with."""
    return slot.rsplit("/", 1)[0] + "/"


def log_end_among(keys):
    return next(filter(is_log_end, keys))


def partition_folder(key):
    """Of the partition that a slot, a manifest or a run's file belongs to."""
    return re.match(r".*trees/\w+/\d+/", key)[0]


def partition_of(key):
    """The number of the partition that an object belongs to, if it belongs to one."""
    found = re.search(r"trees/\w+/(?:ends/)?(\d+)(?:/|$)", key)
    return found and int(found[1])

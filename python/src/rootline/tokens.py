"""Keeps tokens out of pickles, which end up in files.

A pickle holds a random name in its token's place. The name means something only in this process and in the
workers that it starts afterwards. Any other process uses its own `ROOTLINE_TOKEN`.
"""

import multiprocessing
import os

from rootline import host


def from_environment() -> str:
    return os.environ.get("ROOTLINE_TOKEN", "").strip()


def name_of(token: str) -> str:
    return _names().setdefault(token, host.os.urandom(16).hex())


def named(name: str) -> str:
    known = (token for token, its_name in _names().copy().items() if its_name == name)
    return next(known, from_environment())


def _names() -> dict[str, str]:
    """Every start method copies these settings to a worker, along with the program's own secret key."""
    settings: dict[str, dict[str, str]] = vars(multiprocessing.current_process())["_config"]
    return settings.setdefault("rootline-tokens", {})

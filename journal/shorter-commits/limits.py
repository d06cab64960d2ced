"""Draws the mean time from a batch's arrival until its slot is saved, by policy, with the stand-in's S3 latencies."""

import numpy as np

DRAWS = 200_000
LOG_MB_S, REQUEST_MB_S = 45, 90
random = np.random.default_rng(1)


def write_ms(interval_ms):
    return 40 * 5 ** (random.standard_normal(DRAWS) / 2.326) + interval_ms * LOG_MB_S / REQUEST_MB_S


def policies(interval_ms):
    a, b, c, d = (write_ms(interval_ms) for _ in range(4))
    first, second = np.minimum(a, b), np.maximum(a, b)
    for name, due in [("late third key", first + np.maximum(2 * first, 60)), ("third key at once", first)]:
        yield name, 2 + (due < second).mean(), np.minimum(second, due + c)
    yield "any two of three", 3, np.median([a, b, c], axis=0)
    yield "each key twice", 4, np.maximum(np.minimum(a, c), np.minimum(b, d))


for interval_ms in [47, 28, 14]:
    cuts = np.arange(DRAWS) * interval_ms
    for name, copies, written in policies(interval_ms):
        saved = np.maximum.accumulate(cuts + written) - cuts
        print(f"{interval_ms} ms, {name}: {copies:.1f} copies, {saved.mean() + interval_ms / 2:.0f} ms")

"""What an acknowledgement must take on the stand-in store's `s3` profile, if the CPU and the network take no time."""

import random

SLOTS = 40_000


def delay(median):
    """Log-normal, with a p99 of five times the median."""
    return median * 5 ** (random.gauss() / 2.326)


def hedged(median, after):
    return min(delay(median), after + delay(median))


def write(keys, transfer):
    """When the first copy is written, when the slot is, and how many requests that took."""
    first, second = sorted([delay(40), delay(40)])
    if keys == "one copy":
        only = hedged(40, 97)
        return only + transfer, only + transfer, 1.1
    if keys == "two, each hedged":
        first, second = sorted(min(t, 97 + 2 * transfer + delay(40)) for t in (first, second))
        return first + transfer, second + transfer, 2 + sum(t > 97 + 2 * transfer for t in (first, second))
    third = first + keys
    return first + transfer, min(second, third + transfer + delay(40)) + transfer, 2 + (second > third)


def run(name, interval, bytes_a_second, keys, look):
    transfer = interval * bytes_a_second / 90e6
    landed, saved, acked, writes, times = [], 0, 0, 0, []
    for slot in range(SLOTS):
        cut = slot * interval
        first, written, requests = write(keys, transfer)
        if look == "after the slot before":
            looked = max(cut, saved) + max(hedged(20, 48) for _ in range(2 + round(100 / interval)))
        elif look == "at first copies":
            earlier = landed[-2 - round(150 / interval) :]
            looked = max([max(cut, at) + hedged(20, 48) for at in earlier], default=0)
        else:
            looked = 0
        landed.append(cut + first)
        saved = max(saved, cut + written)
        acked = max(acked, saved, looked)
        writes += requests
        times.append(acked - cut + random.uniform(0, interval))
    times.sort()
    p50, p99 = times[SLOTS // 2], times[SLOTS * 99 // 100]
    print(f"| {name} | {interval} | {p50:.0f} | {p99:.0f} | {writes / SLOTS * 1000 / interval:.0f} |")


random.seed(1)
for rate in [0, 25e6, 50e6]:
    print(f"\n| {rate / 1e6:.0f} MB/s | interval | p50 | p99 | writes a second |")
    for interval in [70, 50, 35]:
        run("two keys, serial look", interval, rate, "two, each hedged", "after the slot before")
        run("two keys, look at first copies", interval, rate, "two, each hedged", "at first copies")
        run("two keys, no look", interval, rate, "two, each hedged", None)
        for patience in [40, 60, 80]:
            run(f"third key {patience} ms after the first", interval, rate, patience, "at first copies")
        run("one copy", interval, rate, "one copy", "at first copies")

#!/usr/bin/env python3
"""Takes a share of every core of this Linux machine until it is ended, as a crowded host does. Needs root."""

import argparse
import multiprocessing
import os
import signal
import sys
import time

PERIOD_S = 0.012


def take(core: int, share: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while True:
        until = time.monotonic() + share * PERIOD_S
        while time.monotonic() < until:
            pass
        time.sleep((1 - share) * PERIOD_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("percent", type=int, choices=range(1, 91), metavar="PERCENT", help="from 1 to 90")
    share = parser.parse_args().percent / 100
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    takers = [
        multiprocessing.Process(target=take, args=(core, share), daemon=True)
        for core in os.sched_getaffinity(0)
    ]
    for taker in takers:
        taker.start()
    for taker in takers:
        taker.join()


if __name__ == "__main__":
    main()

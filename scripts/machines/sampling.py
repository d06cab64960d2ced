"""Reads what a Linux machine and one of its processes have used. A name that ends in `_s` counts seconds."""

import os
import shutil
import time
import zlib
from pathlib import Path

Sample = dict[str, float]

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
SECTOR_BYTES = 512
YARDSTICK = b"".join(b"%d" % number**3 for number in range(4000))


def table(path: str | Path) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def cpu_sample() -> Sample:
    user, nice, system, idle, io_wait, irq, soft_irq, stolen = map(int, table("/proc/stat")[0][1:9])
    return {
        "busy_s": (user + nice + system + irq + soft_irq) / TICKS_PER_S,
        "idle_s": (idle + io_wait) / TICKS_PER_S,
        "io_wait_s": io_wait / TICKS_PER_S,
        "stolen_s": stolen / TICKS_PER_S,
    }


def process_sample(pid: int) -> Sample:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return {
        "process_s": (int(fields[11]) + int(fields[12])) / TICKS_PER_S,
        "process_kernel_s": int(fields[12]) / TICKS_PER_S,
        "resident_bytes": int(fields[21]) * PAGE_BYTES,
    }


def network_sample() -> Sample:
    links = [row for row in table("/proc/net/dev")[2:] if row[0] != "lo"]
    tcp = dict(zip(*(row for row in table("/proc/net/snmp") if row[0] == "Tcp")))
    sockets = next(row for row in table("/proc/net/sockstat") if row[0] == "TCP")
    return {
        "socket_queue_bytes": int(sockets[sockets.index("mem") + 1]) * PAGE_BYTES,
        # A tunnel's bytes also cross the link beneath it.
        "received_bytes": max((int(row[1]) for row in links), default=0),
        "sent_bytes": max((int(row[9]) for row in links), default=0),
        "resent_segments": int(tcp["RetransSegs"]),
    }


def disk_sample(folder: Path) -> Sample:
    # A loop or a mapped device has no `device`, and its bytes count again on the disk beneath it.
    disks = [table(device.parent / "stat")[0] for device in Path("/sys/block").glob("*/device")]
    return {
        "disk_read_bytes": sum(int(disk[2]) for disk in disks) * SECTOR_BYTES,
        "disk_written_bytes": sum(int(disk[6]) for disk in disks) * SECTOR_BYTES,
        "disk_busy_s": sum(int(disk[9]) for disk in disks) / 1e3,
        "free_disk_bytes": shutil.disk_usage(folder).free,
    }


def pressure_sample() -> Sample:
    """The time in which some task stood in line for each resource."""
    waits = {name: table(f"/proc/pressure/{name}")[0][-1] for name in ["cpu", "io", "memory"]}
    return {f"{name}_queue_s": int(wait.removeprefix("total=")) // 1000 / 1e3 for name, wait in waits.items()}


def yardstick_us() -> int:
    """The CPU time of a fixed piece of work, which tells a slow processor from a busy one."""
    began = time.thread_time_ns()
    zlib.compress(YARDSTICK, 1)
    return (time.thread_time_ns() - began) // 1000


def machine_sample(pid: int, folder: Path) -> Sample:
    now = {"time": round(time.time(), 2)}
    used = cpu_sample() | process_sample(pid) | network_sample() | disk_sample(folder) | pressure_sample()
    return now | used | {"yardstick_us": yardstick_us()}

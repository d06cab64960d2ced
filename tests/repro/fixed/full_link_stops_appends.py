"""Writers extend their own chains at 600,000 nodes/s, and the one compact node's link to the store carries 45 MB/s each way.

Merging the log takes about 25 MB/s each way, and all else can wait. Expected: the levels may lag, but the log's merge keeps up
and no append is refused. Wants 8 free cores, 15 GB of disk and four minutes. LINK_MB and RUN_S change the link and the length.
"""

# By hand: it measures a rate.

import asyncio

from rig_store import *

LINK, SECONDS = float(os.environ.get("LINK_MB", 45)) * 1e6, os.environ.get("RUN_S", "200")
c = Cluster(*SMALL)
c.stop("compact0")
store_port, free_at, listening = int(c.url("store0").rsplit(":")[-1]), {"up": 0.0, "down": 0.0}, []


async def pump(reader, writer, way):
    try:
        while data := await reader.read(1 << 16):
            now = time.monotonic()
            free_at[way] = max(free_at[way], now - 0.01) + len(data) / LINK
            await asyncio.sleep(free_at[way] - now)
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    writer.close()


async def connect(reader, writer):
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", store_port)
    await asyncio.gather(pump(reader, far_writer, "up"), pump(far_reader, writer, "down"))


async def link():
    server = await asyncio.start_server(connect, "127.0.0.1", 0, backlog=4096)
    listening.append(server.sockets[0].getsockname()[1])
    await server.serve_forever()


threading.Thread(target=lambda: asyncio.run(link()), daemon=True).start()
wait_for(lambda: listening, 5)
command = c.procs["compact0"]["command"]
command[command.index("--endpoint") + 1] = f"http://127.0.0.1:{listening[0]}"
c.start("compact0")
done = subprocess.run(
    [
        BIN,
        "bench",
        "--url",
        c.url("ingest0"),
        "--shape",
        "islands",
        "--nodes",
        "1M",
        "--depth",
        "20k",
        "--writer-changes",
        "20",
        "--partitions",
        "4",
        "--rate",
        "600k",
        "--writers",
        "1600",
        "--phases",
        "ingest",
        "--seconds",
        SECONDS,
        "--json",
    ],
    capture_output=True,
    text=True,
    timeout=int(SECONDS) + 400,
)
print(done.stderr.strip().splitlines()[-1])
refused, failed = (
    metric(c, "ingest0", "rootline_backlog_refusals_total"),
    metric(c, "compact0", "rootline_job_failures_total"),
)
lag = (
    json.loads(done.stdout)["phases"][-1]["figures"]["merge_lag_max_by_quarter_s"]["fourth"]
    if done.returncode == 0
    else float("inf")
)
verdict(
    refused or lag > 30,
    f"{refused:.0f} appends were refused, {failed:.0f} jobs failed, and the merge lag ended at {lag:.0f} s",
)

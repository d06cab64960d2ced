"""The cache on disk holds a path. The store then lists one of that path's files and does not give it, as MinIO does with too few
drives. `rootline path` now fails for another root's path, which needs none of that file. With the cache off it is answered.

Promise (docs/reference/path-cache.md): the cache "changes no answer". docs/reference/api.md: the server ignores a tag whose path
shares no node with the new one.

Cause: `deepest_held` (crates/engine/query/src/query/path/held.rs) reads each held leaf, and `unless_gone` passes a retryable
error on as the query's. Each retry and each new process offers the same tags again (`Client::fetch`, crates/client/src/path.rs).

Right: the whole path, as without the cache. --control empties the cache first.
"""

from rig_agent import *

c = Cluster(*LEAN, *INSTANT)
url, cache = c.url("query0"), c.dir + "/cache"
must(url, "PUT", "/v1/trees/t")
files = lambda: {key for key in objects(c.url("store0")) if re.search(r"/\d+/data/", key)}


def merged_chain():
    """Its leaf, and the file that has it."""
    before, first = files(), stream(url, "t")
    append(
        url,
        "t",
        [node(first + n, first + n - 1 if n else None, ("log", os.urandom(40).hex())) for n in range(20_000)],
    )
    assert wait_for(lambda: files() - before, 100)
    time.sleep(5)
    return first + 19_999, min(files() - before)


def path(leaf, cache):
    words = [BIN, "path", "t", "--id", str(leaf), "--url", url, "--format", "jsonl"]
    return subprocess.run(words, env={"ROOTLINE_PATH_CACHE": cache}, capture_output=True, text=True)


(held, its_file), (other, _) = merged_chain(), merged_chain()
assert path(held, cache).returncode == 0 and glob.glob(cache + "/*.arrows")
if CONTROL:
    shutil.rmtree(cache)
c.stop("compact0")
c.faults(denied_keys=its_file)
for name in ("ingest0", "query0"):  # They forget what they have read.
    c.stop(name)
    c.start(name)

with_cache, without = path(other, cache), path(other, "off")
assert without.returncode == 0 and without.stdout.count("\n") == 20_000, without.stderr
said = f"the path is answered without the cache, and with it the command exits with {with_cache.returncode}: {with_cache.stderr[:150]!r}"
print(said)
verdict(with_cache.stdout != without.stdout, said)

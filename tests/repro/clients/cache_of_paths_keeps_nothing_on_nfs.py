"""In a home folder on NFS, the cache of paths never keeps a second path of a tree and filter, and often not even a first.

Linux emulates flock on NFS with byte-range locks, so an exclusive lock needs a file that is open for writing, and fails with
EBADF otherwise (flock(2), "NFS details"). A small preloaded library gives flock that rule here. A short path is asked for
first, and then a long one, three times. The long one is never kept, so each process fetches all of it. No answer is wrong.

Promise: the command line and both clients share one folder of paths, and a new process fetches only the rest (Y1;
docs/reference/path-cache.md, whose table of cases that keep nothing lacks this one).
Cause: `claim_writing` in crates/client/src/held/disk.rs, and its twin in python/src/rootline/disk.py, open an existing
`.first` file read-only and then lock it exclusively.
Right: the long path is kept.
The control has the library pass each call on.
"""

# Needs: cc

from rig import *

SHIM = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>
int flock(int file, int how) {
    int mode = fcntl(file, F_GETFL) & O_ACCMODE;
    if (AS_NFS && (how & LOCK_EX ? mode == O_RDONLY : how & LOCK_SH && mode == O_WRONLY)) return errno = EBADF, -1;
    return syscall(SYS_flock, file, how);
}
"""
c = Cluster(*SMALL, *INSTANT)
url, shim = c.url("query0"), c.dir + "/nfs.so"
build = ["cc", "-shared", "-fPIC", f"-DAS_NFS={int('--control' not in sys.argv)}", "-xc", "-", "-o", shim]
subprocess.run(build, input=SHIM, text=True, check=True)
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
append(
    url,
    "t",
    [
        node(first + n, first + n - 1 if n else None, ("log", f"step {n} of a long run"))
        for n in range(20_000)
    ],
)
clients = {
    "the command line": lambda leaf: [BIN, "path", "t", str(leaf), "--format", "csv"],
    "Python": lambda leaf: [
        sys.executable,
        "-c",
        f"import rootline; rootline.Client().tree('t').path({leaf})",
    ],
}
without = []
for number, (name, command) in enumerate(clients.items()):
    folder = f"{c.dir}/cache-{number}"
    env = {**os.environ, "LD_PRELOAD": shim, "ROOTLINE_PATH_CACHE": folder, "ROOTLINE_URL": url}
    for leaf in [first + 5] + [first + 19_999] * 3:
        subprocess.run(command(leaf), env=env, stdout=subprocess.DEVNULL, check=True)
    kept = len(glob.glob(folder + "/*.arrows"))
    print(f"{name}: {kept} paths are kept")
    without += [] if kept else [name]
verdict(without, f"no path is kept by {' and '.join(without)}")

"""As in a Fargate task: cgroup v1, no limit on the container's own group, and 1 GiB on a parent that shows only in memory.stat.

Expected (deploying.md): a default budget of "four fifths of the cgroup's limit". The node sees mock files, in a mount namespace
of its own. Skipped without `unshare -m`, or where /proc/self/cgroup has no v1 memory line.
"""

from rig import *

if (
    ":memory:" not in open("/proc/self/cgroup").read()
    or subprocess.run("unshare -m true", shell=True).returncode
):
    print("SKIPPED: this needs cgroup v1 and a mount namespace")
    sys.exit(0)
c = Cluster(*SMALL, *INSTANT)
os.makedirs(c.dir + "/cgroup/memory")
for name, text in ("limit_in_bytes", "9223372036854771712"), ("stat", "hierarchical_memory_limit 1073741824"):
    with open(f"{c.dir}/cgroup/memory/memory.{name}", "w") as file:
        print(text, file=file)
serve = f"timeout 2 {BIN} serve --role query --store s3://rootline/other --endpoint {c.url('store0')} --listen 127.0.0.1:0"
log = subprocess.run(
    ["unshare", "-m", "sh", "-c", f"mount --bind {c.dir}/cgroup /sys/fs/cgroup && {serve}"],
    env={**KEYS, "PATH": os.environ["PATH"]},
    capture_output=True,
    text=True,
).stderr
budget = int(log.split("memory=")[1].split()[0])
print("budget:", budget)
verdict(budget > 1 << 30, f"a budget of {budget >> 20} MiB under a limit of 1024 MiB")

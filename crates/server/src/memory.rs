//! The default of `--memory`, from the limit of the process's cgroup.

use std::fs::read_to_string;
use std::path::Path;

const WITHOUT_LIMIT: u64 = 4 << 30;
/// Version 1 of cgroups writes "no limit" as a number near 2^63.
const UNLIMITED: u64 = 1 << 60;
const MOUNT: &str = "/sys/fs/cgroup";

pub fn default_budget() -> u64 {
    budget(&memberships(), Path::new(MOUNT))
}

/// The lowest limit of the process's group and those above it.
pub fn cgroup_memory_limit() -> Option<u64> {
    limits(&memberships(), Path::new(MOUNT)).into_iter().flatten().min()
}

fn memberships() -> String {
    read_to_string("/proc/self/cgroup").unwrap_or_default()
}

/// Four fifths of the group's own limit. A limit further up is shared with others, and can only lower it.
fn budget(memberships: &str, mount: &Path) -> u64 {
    let mut budgets = limits(memberships, mount).into_iter().map(|limit| Some(limit? / 5 * 4));
    let own = budgets.next().flatten().unwrap_or(WITHOUT_LIMIT);
    budgets.flatten().fold(own, u64::min)
}

/// From the process's own group upwards.
fn limits(memberships: &str, mount: &Path) -> Vec<Option<u64>> {
    let group_in = |controller| {
        memberships.lines().find_map(|line| {
            let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
            controllers.split(',').any(|name| name == controller).then_some(Path::new(group))
        })
    };
    let (mount, group, file) = match (group_in("memory"), group_in("")) {
        (Some(group), _) => (mount.join("memory"), group, "memory.limit_in_bytes"),
        (None, Some(group)) => (mount.to_owned(), group, "memory.max"),
        (None, None) => return Vec::new(),
    };
    // A container may see its own group at the mount, under a longer name.
    let read = |file| {
        group
            .ancestors()
            .filter_map(|group| read_to_string(mount.join(group).join(file)).ok())
            .collect::<Vec<_>>()
    };
    // It may also not see the groups above. Version 1 gives their lowest limit among its statistics.
    let (texts, statistics) = (read(file), read("memory.stat"));
    let lines = statistics.iter().flat_map(|text| text.lines());
    let hidden = lines.filter_map(|line| line.strip_prefix("hierarchical_memory_limit "));
    texts
        .iter()
        .map(String::as_str)
        .chain(hidden)
        .map(|limit| limit.trim().parse().ok().filter(|&limit| limit < UNLIMITED))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_budget_follows_the_limit_in_containers_and_services() {
        type Files = &'static [(&'static str, &'static str)];
        let cases: [(&str, Files, u64); 8] = [
            ("0::/\n", &[("memory.max", "10737418240\n")], 8 << 30),
            ("0::/\n", &[("memory.max", "max\n")], WITHOUT_LIMIT),
            ("0::/slice/unit\n", &[("slice/unit/memory.max", "1000\n"), ("slice/memory.max", "max\n")], 800),
            ("0::/slice/unit\n", &[("slice/unit/memory.max", "max\n"), ("slice/memory.max", "1000\n")], 800),
            ("0::/a/b\n", &[("a/b/memory.max", "max\n"), ("a/memory.max", "99000000000\n")], WITHOUT_LIMIT),
            ("4:cpu,memory:/docker/1f\n0::/\n", &[("memory/memory.limit_in_bytes", "1000\n")], 800),
            ("4:memory:/\n", &[("memory/memory.limit_in_bytes", "9223372036854771712\n")], WITHOUT_LIMIT),
            (
                "4:memory:/ecs/task/container\n",
                &[
                    ("memory/memory.limit_in_bytes", "9223372036854771712\n"),
                    (
                        "memory/memory.stat",
                        "rss 7\nhierarchical_memory_limit 1000\nhierarchical_memsw_limit 9\n",
                    ),
                ],
                800,
            ),
        ];
        for (memberships, files, expected) in cases {
            let mount = tempfile::tempdir().unwrap();
            for (name, text) in files {
                let path = mount.path().join(name);
                std::fs::create_dir_all(path.parent().unwrap()).unwrap();
                std::fs::write(path, text).unwrap();
            }
            assert_eq!(budget(memberships, mount.path()), expected, "{files:?}");
        }
    }
}

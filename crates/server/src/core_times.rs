//! What Linux says in `/proc/stat` of the cores that this process may run on.

use std::time::Duration;

/// Each is the sum over those cores.
#[derive(Debug, Default, PartialEq)]
pub struct CoreTimes {
    pub cores: u32,
    /// With the time in which a core only waited for a disk.
    pub idle: Duration,
    /// The time for which a virtual machine's cores had work while its host ran others.
    pub stolen: Duration,
}

impl CoreTimes {
    /// `None` on other systems, and for a node that has no files left.
    pub fn read() -> Option<Self> {
        #[cfg(target_os = "linux")]
        {
            let allowed = rustix::thread::sched_getaffinity(Some(rustix::process::getpid())).ok()?;
            let is_allowed = |core| core < rustix::thread::CpuSet::MAX_CPU && allowed.is_set(core);
            Self::parse(&std::fs::read_to_string("/proc/stat").ok()?, is_allowed)
        }
        #[cfg(not(target_os = "linux"))]
        Self::parse("", |_| false)
    }

    fn parse(proc_stat: &str, is_allowed: impl Fn(usize) -> bool) -> Option<Self> {
        let mut sum = CoreTimes::default();
        // The first row is that of the whole machine.
        for row in proc_stat.lines().skip(1).map_while(|line| line.strip_prefix("cpu")) {
            let numbers: Vec<u64> = row.split_whitespace().map_while(|word| word.parse().ok()).collect();
            let &[core, _, _, _, idle, waiting, _, _, stolen, ..] = &numbers[..] else { return None };
            if is_allowed(core as usize) {
                sum.cores += 1;
                sum.idle += Duration::from_millis(10 * (idle + waiting));
                sum.stolen += Duration::from_millis(10 * stolen);
            }
        }
        // Some sandboxes show only zeros, which is no machine without idle time.
        (!sum.idle.is_zero()).then_some(sum)
    }
}

#[test]
fn only_the_cores_that_the_process_may_run_on_count() {
    let stat =
        "cpu  9 1 8 70 2 0 3 600 5 0\ncpu0 4 1 4 35 1 0 1 500 5 0\ncpu1 5 0 4 35 1 0 2 100 0 0\nintr 7 0\n";
    let times = |cores, idle, stolen| {
        Some(CoreTimes { cores, idle: Duration::from_millis(idle), stolen: Duration::from_secs(stolen) })
    };
    assert_eq!(CoreTimes::parse(stat, |_| true), times(2, 720, 6));
    assert_eq!(CoreTimes::parse(stat, |core| core == 1), times(1, 360, 1));
    assert_eq!(CoreTimes::parse("cpu  0 0 0 0 0 0 0 0 0 0\ncpu0 0 0 0 0 0 0 0 0 0 0\n", |_| true), None);
}

//! Finds which process has the other end of a loopback connection, from Linux's /proc.

use std::collections::HashMap;
use std::fs;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Two ports: the caller's and the listener's.
type Connection = (u16, u16);

#[derive(Default)]
pub struct Senders {
    /// By the process's index.
    pids: Mutex<Vec<u32>>,
    /// One scan serves all connections that were open when it began.
    last_scan: tokio::sync::Mutex<Option<(Instant, HashMap<Connection, usize>)>>,
}

impl Senders {
    pub fn set_pids(&self, pids: Vec<u32>) {
        *self.pids.lock() = pids;
    }

    /// A scan can take a second. So one precedes each fault, or that would delay the calls of all other nodes too.
    pub async fn look_ahead(&self) {
        self.of((0, 0), Instant::now()).await;
    }

    /// `None` for a client, and for a process that has closed its end.
    pub async fn of(&self, connection: Connection, opened: Instant) -> Option<usize> {
        let mut last_scan = self.last_scan.lock().await;
        if last_scan.as_ref().is_none_or(|(began, _)| *began < opened) {
            let (began, pids) = (Instant::now(), self.pids.lock().clone());
            *last_scan = Some((began, tokio::task::spawn_blocking(move || scan(&pids)).await.ok()?));
        }
        last_scan.as_ref()?.1.get(&connection).copied()
    }
}

fn scan(pids: &[u32]) -> HashMap<Connection, usize> {
    let files = |(index, pid)| {
        let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.filter_map(move |file| Some((fs::read_link(file.path()).ok()?.into_os_string(), index)))
    };
    let owners: HashMap<_, _> = pids.iter().enumerate().flat_map(files).collect();
    let port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
    let socket = |line: &str| {
        let [_, local, remote, _, _, _, _, _, _, inode, ..] = line.split_whitespace().collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let owner = owners.get(std::ffi::OsStr::new(&format!("socket:[{inode}]")))?;
        Some(((port(local)?, port(remote)?), *owner))
    };
    fs::read_to_string("/proc/net/tcp").unwrap_or_default().lines().filter_map(socket).collect()
}

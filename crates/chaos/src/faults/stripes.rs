//! Further stand-in stores, over which the nodes stripe. They suffer the links' faults, and the first store all others.

use std::path::Path;
use std::process::Stdio;

use rootline_local::Port;
use tokio::process::{Child, Command};

pub struct Stripe {
    pub port: Port,
    _process: Child,
}

impl Stripe {
    /// A node waits for its stores, so nobody else has to.
    pub fn start(dir: &Path, profile: &str) -> anyhow::Result<Self> {
        let port = Port::any()?;
        let mut store = Command::new(std::env::current_exe()?);
        store.args([
            "store",
            "--profile",
            profile,
            "--listen",
            &format!("127.0.0.1:{}", port.number),
            "--dir",
        ]);
        Ok(Self { port, _process: store.arg(dir).stdout(Stdio::null()).kill_on_drop(true).spawn()? })
    }

    pub fn url(&self) -> String {
        format!("http://127.0.0.1:{}", self.port.number)
    }
}

//! A client's settings.

use std::path::PathBuf;
use std::time::Duration;

#[derive(Clone)]
pub struct Options {
    /// Sent as `Authorization: Bearer`.
    pub token: Option<String>,
    /// This program's name, by which nodes share out their capacity.
    pub caller: Option<String>,
    /// PEM certificates to trust for `https` URLs, in place of the system's.
    pub ca_file: Option<PathBuf>,
    /// No retry starts later than this after a call began. Zero means one attempt.
    /// If a node falls silent during a query, the time that it had worked on it does not count.
    pub deadline: Duration,
    /// How long a live node may send nothing of a reply. A frozen node is left much sooner.
    pub timeout: Duration,
    /// The same for a query, if it is longer. A node may work on one for 120 s before it answers.
    /// After `timeout` it is also sent on a new connection, which a balancer may give to another node.
    pub query_timeout: Duration,
}

impl Default for Options {
    fn default() -> Self {
        let (deadline, timeout) = (Duration::from_secs(60), Duration::from_secs(30));
        Options {
            token: None,
            caller: None,
            ca_file: None,
            deadline,
            timeout,
            query_timeout: Duration::from_secs(150),
        }
    }
}

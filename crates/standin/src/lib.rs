//! The stand-in object store: S3's protocol over a local folder, with S3's latency and limits.
//!
//! - [`disk`] keeps the objects, and knows nothing of HTTP.
//! - [`s3`] turns requests into calls on it.
//! - [`behaviour`] decides how long a request takes and what goes wrong with it.
//! - [`socket`] holds a connection to the pace of its caller's link.
//! - [`control`] answers `/healthz`, `/_faults` and `/_stats`.
//!
//! ```
//! # use rootline_standin::{Faults, Profile, Standin};
//! # #[tokio::main] async fn main() -> anyhow::Result<()> {
//! let store = Standin::temporary(Profile::Instant).await?;
//! println!("point an S3 client at {}", store.url());
//! store.set_faults(Faults { error_rate: 0.1, ..Faults::default() })?;
//! # Ok(()) }
//! ```

mod behaviour;
mod control;
mod disk;
mod s3;
mod server;
mod socket;
mod stats;

use std::io::{Write, stderr, stdout};
use std::net::SocketAddr;
use std::path::PathBuf;

pub use behaviour::{Faults, Hold, HoldPoint, Profile};
use futures::future::LocalBoxFuture;
pub use server::Standin;
pub use stats::Stats;
use tracing_appender::non_blocking;

/// Runs the stand-in object store.
#[derive(clap::Args, Debug)]
pub struct Args {
    /// The folder that holds the objects; created if absent.
    #[arg(long)]
    pub dir: PathBuf,
    /// The address to listen on; port 0 picks a free one. The store checks no credentials.
    #[arg(long, default_value = "127.0.0.1:9000")]
    pub listen: SocketAddr,
    /// Listen beyond loopback, where anyone who reaches the store can read, change and delete every object.
    #[arg(long, env = "ROOTLINE_ALLOW_PLAINTEXT_STORE", value_parser = clap::builder::BoolishValueParser::new())]
    pub allow_plaintext_store: bool,
    /// The latency and limits to imitate.
    #[arg(long, value_enum, default_value_t)]
    pub profile: Profile,
}

/// Serves until the process is ended. Any signal may do that: nothing confirmed is left to save.
pub fn run(args: Args) -> LocalBoxFuture<'static, anyhow::Result<()>> {
    Box::pin(async move {
        anyhow::ensure!(
            args.allow_plaintext_store || args.listen.ip().to_canonical().is_loopback(),
            "refusing to listen on {}, beyond loopback, with no TLS and no credentials: \
         add --allow-plaintext-store if the network is private",
            args.listen
        );
        // Output that nobody reads must not stop the store.
        let ((mut output, _printing), (log, _logging)) = (non_blocking(stdout()), non_blocking(stderr()));
        tracing_subscriber::fmt().with_writer(log).with_ansi(false).init();
        rlimit::increase_nofile_limit(u64::MAX)?;
        let store = Standin::start(&args.dir, args.listen, args.profile).await?;
        output.write_all(format!("listening on {}\n", store.url()).as_bytes())?;
        std::future::pending().await
    })
}

//! Logs on standard error, as text or as JSON lines.

use std::io::{IsTerminal, stderr};
use std::time::Duration;

use anyhow::{Context, anyhow};
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing_subscriber::EnvFilter;

use super::output::Log;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(Clone, Debug, clap::Args)]
pub struct LogArgs {
    /// What to log: a level, or a list such as info,rootline_server=debug
    #[arg(long, env = "ROOTLINE_LOG", value_name = "FILTER", default_value = "info")]
    log: String,
    /// How to write each line on standard error
    #[arg(long, env = "ROOTLINE_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

impl LogArgs {
    pub fn install(&self) -> anyhow::Result<()> {
        let filter = EnvFilter::try_new(&self.log).context("--log")?;
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| Log);
        match self.log_format {
            LogFormat::Text => logs.with_ansi(stderr().is_terminal()).try_init(),
            LogFormat::Json => logs.json().flatten_event(true).with_span_list(false).try_init(),
        }
        .map_err(|error| anyhow!(error))
    }
}

/// Lets a few lines a second through, so that an outage does not flood the log.
#[derive(Default)]
pub struct Throttle(Mutex<Window>);

#[derive(Default)]
struct Window {
    ends: Option<Instant>,
    lines: u32,
    suppressed: u64,
}

impl Throttle {
    const LINES_PER_SECOND: u32 = 5;

    /// If a line may be written now: how many were held back since the last.
    pub fn allow(&self) -> Option<u64> {
        let (mut window, now) = (self.0.lock(), Instant::now());
        if window.ends.is_none_or(|ends| ends <= now) {
            (window.ends, window.lines) = (Some(now + Duration::from_secs(1)), 0);
        }
        if window.lines == Self::LINES_PER_SECOND {
            window.suppressed += 1;
            return None;
        }
        window.lines += 1;
        Some(std::mem::take(&mut window.suppressed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_cut_and_counted() {
        let throttle = Throttle::default();
        assert_eq!((0..100).filter_map(|_| throttle.allow()).collect::<Vec<_>>(), [0; 5]);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!((throttle.allow(), throttle.allow()), (Some(95), Some(0)));
    }
}

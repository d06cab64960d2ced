//! How long a healthy request takes.

use std::time::Duration;

use rand::Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

const S3_BYTES_PER_SECOND: f64 = 90e6;
/// The 99th percentile of the standard normal distribution.
const Z_P99: f64 = 2.326_348;

/// The latency and limits to imitate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    /// S3's latency, bandwidth and request quotas.
    #[default]
    S3,
    /// As `s3`, but the whole bucket has one quota, as before S3 has split it.
    NewBucket,
    /// As `s3`, but a name takes one write a second, as on Google Cloud Storage and R2.
    OneWriteASecond,
    /// No delay or limit.
    Instant,
}

impl Profile {
    /// Draws a request's wait for its first byte, from a log-normal distribution.
    pub(crate) fn latency(self, writes: bool, rng: &mut impl Rng) -> Duration {
        let (median_s, p99_s): (f64, f64) = match (self, writes) {
            (Self::Instant, _) => return Duration::ZERO,
            (_, false) => (0.020, 0.100),
            (_, true) => (0.040, 0.200),
        };
        let z: f64 = rng.sample(StandardNormal);
        Duration::from_secs_f64(median_s * (p99_s / median_s).powf(z / Z_P99))
    }

    /// How long one request takes to move `bytes`.
    pub(crate) fn transfer(self, bytes: u64) -> Duration {
        match self {
            Self::Instant => Duration::ZERO,
            _ => Duration::from_secs_f64(bytes as f64 / S3_BYTES_PER_SECOND),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn s3_latencies_have_the_stated_percentiles() {
        let mut rng = StdRng::seed_from_u64(1);
        for (writes, median_s, p99_s) in [(false, 0.020, 0.100), (true, 0.040, 0.200)] {
            let mut draws: Vec<_> = (0..100_000).map(|_| Profile::S3.latency(writes, &mut rng)).collect();
            draws.sort();
            assert!((draws[50_000].as_secs_f64() / median_s - 1.0).abs() < 0.02);
            assert!((draws[99_000].as_secs_f64() / p99_s - 1.0).abs() < 0.03);
        }
    }
}

//! Percentiles of any number of measurements, in bounded memory.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Merge, PhaseReport};

/// Rounding these bits of a number away leaves 12, which is within 0.025%, and exact for counts up to 8,192.
const ROUNDED_BITS: u32 = f64::MANTISSA_DIGITS - 1 - 12;
/// These leave 6, which is within 1.6%.
const ROUGH_BITS: u32 = f64::MANTISSA_DIGITS - 1 - 6;

/// How often each value was measured. Values are not negative, so their bits sort as they do.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Spread(BTreeMap<u64, u64>);

impl Spread {
    /// Keeps each value exactly.
    pub fn of(values: impl IntoIterator<Item = f64>) -> Self {
        let mut spread = Spread::default();
        values.into_iter().for_each(|value| *spread.0.entry(value.to_bits()).or_default() += 1);
        spread
    }

    /// Rounds up, so that a long phase has no more distinct values than a short one.
    pub fn add(&mut self, value: f64) {
        self.add_rounded(value, ROUNDED_BITS);
    }

    /// For one of thousands of spreads.
    pub fn add_roughly(&mut self, value: f64) {
        self.add_rounded(value, ROUGH_BITS);
    }

    fn add_rounded(&mut self, value: f64, bits: u32) {
        *self.0.entry(value.max(0.0).to_bits().next_multiple_of(1 << bits)).or_default() += 1;
    }

    pub fn count(&self) -> f64 {
        self.0.values().sum::<u64>() as f64
    }

    /// The smallest value that `share` of all are at or below; not a number if there are none.
    pub fn percentile(&self, share: f64) -> f64 {
        let (rank, mut seen) = ((share * self.count()).ceil() as u64, 0);
        let found = self.0.iter().find(|&(_, count)| {
            seen += count;
            seen >= rank
        });
        found.map_or(f64::NAN, |(&bits, _)| f64::from_bits(bits))
    }
}

impl Merge for Spread {
    fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(bits, count)| *self.0.entry(bits).or_default() += count);
    }
}

impl PhaseReport {
    pub fn spread(&mut self, name: impl Into<String>, values: impl IntoIterator<Item = f64>) {
        self.percentiles(name, &Spread::of(values));
    }

    pub(super) fn percentiles(&mut self, name: impl Into<String>, spread: &Spread) {
        let percentiles = [("p50", 0.5), ("p99", 0.99), ("max", 1.0)];
        let figures = percentiles.map(|(name, share)| (name, spread.percentile(share)));
        self.row(name, figures.into_iter().chain([("count", spread.count())]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_nearest_ranks() {
        let spread = Spread::of((1..=200).rev().map(f64::from));
        assert_eq!([0.5, 0.99, 1.0].map(|share| spread.percentile(share)), [100.0, 198.0, 200.0]);
    }

    #[test]
    fn many_values_take_little_room_and_are_never_understated() {
        let mut spread = Spread::default();
        (1..=1_000_000).for_each(|micros| spread.add(f64::from(micros) / 1e3));
        assert!(spread.0.len() < 40_000 && spread.count() == 1e6);
        assert!((990.0..990.25).contains(&spread.percentile(0.99)));
        assert!((123.456..123.49).contains(&spread.percentile(0.123456)));
    }
}

//! A hash table from keys to the latest numbers, whose entries expire by themselves.
//!
//! It is far larger than the CPU's caches. A node costs it one miss, where a table with removals takes four.

use crate::line::KeyHash;

const ENTRIES: usize = 7;
/// On average. About one bucket in twenty then spills into the next.
const LIVE_ENTRIES: u64 = 4;
const TAG_BITS: u32 = u16::BITS;

/// An entry has its number plus one, and below that a tag from its key. So a lower entry is older.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    entries: [u64; ENTRIES],
    /// The last entry that found no room here.
    spilled: u64,
}

pub struct Recent {
    buckets: Vec<Bucket>,
    size: u64,
    /// Lower entries have expired, or are empty.
    floor: u64,
}

fn entry_of(number: u64) -> u64 {
    (number + 1) << TAG_BITS
}

fn number_of(entry: u64) -> u64 {
    (entry >> TAG_BITS) - 1
}

impl Recent {
    /// For the latest `size` numbers.
    pub fn new(size: u64) -> Recent {
        let buckets = vec![Bucket::default(); size.div_ceil(LIVE_ENTRIES) as usize];
        Recent { buckets, size, floor: entry_of(0) }
    }

    fn home(&self, key: KeyHash) -> usize {
        (((key >> 64) * self.buckets.len() as u128) >> 64) as usize
    }

    /// The places from the key's home on.
    fn places(&self, key: KeyHash) -> impl Iterator<Item = usize> + use<> {
        let home = self.home(key);
        (home..self.buckets.len()).chain(0..home)
    }

    /// Brings the keys' buckets into the CPU's cache. In one short loop, the misses overlap.
    pub fn warm(&self, keys: impl Iterator<Item = KeyHash>) {
        std::hint::black_box(keys.fold(0, |all, key| all ^ self.buckets[self.home(key)].spilled));
    }

    fn position(&self, bucket: &Bucket, key: KeyHash, has_key: impl Fn(u64) -> bool) -> Option<usize> {
        let is_it =
            |&entry: &u64| entry as u16 == key as u16 && entry >= self.floor && has_key(number_of(entry));
        bucket.entries.iter().position(is_it)
    }

    /// The key's latest number. `has_key` tells whether a number's node has the key, and not only its tag.
    pub fn get(&self, key: KeyHash, has_key: impl Fn(u64) -> bool) -> Option<u64> {
        for bucket in self.places(key).map(|place| &self.buckets[place]) {
            let found = self.position(bucket, key, &has_key);
            if found.is_some() || bucket.spilled < self.floor {
                return found.map(|position| number_of(bucket.entries[position]));
            }
        }
        None
    }

    /// Numbers must rise.
    pub fn add(&mut self, number: u64, key: Option<KeyHash>, has_key: impl Fn(u64) -> bool) {
        self.floor = entry_of((number + 1).saturating_sub(self.size));
        let Some(key) = key else { return };
        let entry = entry_of(number) | u64::from(key as u16);
        for place in self.places(key) {
            let bucket = &self.buckets[place];
            let expired =
                bucket.entries.iter().rev().fold(0u32, |bits, &old| bits << 1 | u32::from(old < self.floor));
            let free = (expired != 0).then_some(expired.trailing_zeros() as usize);
            match self.position(bucket, key, &has_key).or(free) {
                Some(position) => return self.buckets[place].entries[position] = entry,
                None => self.buckets[place].spilled = entry,
            }
        }
        unreachable!("there are more entries than live numbers");
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// Few homes and tags make most keys collide, and keys come again.
    #[test]
    fn it_finds_the_latest_number_of_each_key_in_the_window() {
        for (size, homes) in [(1, 1), (4, 1), (9, 2), (50, 1), (50, 3), (50, 64)] {
            let key_of = |name: u64| {
                u128::from(u64::MAX - name % homes * (u64::MAX / homes)) << 64
                    | u128::from((name << TAG_BITS) | (name % 3))
            };
            let (mut recent, mut keys) = (Recent::new(size), Vec::new());
            for number in 0..2000u64 {
                let name = xxh3_64(&number.to_le_bytes()) % (3 * size);
                let key = (number % 11 > 0).then(|| key_of(name));
                keys.push(key);
                recent.add(number, key, |other| keys[other as usize] == key);
                for key in (0..3 * size).map(key_of) {
                    let has_key = |number: u64| keys[number as usize] == Some(key);
                    let latest = (0..=number).rev().take(size as usize).find(|&number| has_key(number));
                    assert_eq!(recent.get(key, has_key), latest, "a window of {size}, after {number}");
                }
            }
        }
    }
}

//! S3's request quotas, counted second by second, and other stores' limit on rewriting a name.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{Profile, Verb};

/// Directories share this many quotas, so that making more of them does not buy endless capacity.
const QUOTAS: usize = 64;
const DIRECTORY_READS_PER_SECOND: u32 = 5500;
const DIRECTORY_WRITES_PER_SECOND: u32 = 3500;
const OBJECT_READS_PER_SECOND: u32 = 1000;

pub struct Quotas([Mutex<Spent>; QUOTAS]);

/// What one quota has allowed in its current second.
#[derive(Default)]
struct Spent {
    second: u64,
    reads: u32,
    writes: u32,
    reads_by_key_hash: HashMap<u64, u32>,
}

impl Quotas {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }

    /// Charges one request to the directory of `key`, or to its new bucket, if the quota for this `second` allows.
    pub fn admit(&self, profile: Profile, verb: Verb, key: &str, second: u64) -> bool {
        let parts = if profile == Profile::NewBucket { key.split_once('/') } else { key.rsplit_once('/') };
        let directory = parts.map_or("", |(directory, _)| directory);
        let spent = &mut *self.0[xxh3_64(directory.as_bytes()) as usize % QUOTAS].lock();
        if second > spent.second {
            *spent = Spent { second, ..Spent::default() };
        }
        match verb {
            Verb::Put | Verb::Delete => spend(&mut spent.writes, DIRECTORY_WRITES_PER_SECOND),
            Verb::List => spend(&mut spent.reads, DIRECTORY_READS_PER_SECOND),
            Verb::Get if spent.reads == DIRECTORY_READS_PER_SECOND => false,
            Verb::Get => {
                let object_reads = spent.reads_by_key_hash.entry(xxh3_64(key.as_bytes())).or_default();
                spend(object_reads, OBJECT_READS_PER_SECOND)
                    && spend(&mut spent.reads, DIRECTORY_READS_PER_SECOND)
            }
        }
    }
}

/// When each name was last written or deleted, whether or not the condition held.
#[derive(Default)]
pub struct Rewrites(Mutex<HashMap<String, Duration>>);

impl Rewrites {
    pub fn admit(&self, key: &str, now: Duration) -> bool {
        let (mut written, is_recent) =
            (self.0.lock(), |last: &Duration| now < *last + Duration::from_secs(1));
        if written.len() == written.capacity() {
            written.retain(|_, last| is_recent(last));
        }
        let allowed = !written.get(key).is_some_and(is_recent);
        if allowed {
            written.insert(key.to_owned(), now);
        }
        allowed
    }
}

fn spend(spent: &mut u32, limit: u32) -> bool {
    let allowed = *spent < limit;
    *spent += u32::from(allowed);
    allowed
}

#[cfg(test)]
mod tests {
    use super::*;

    fn admitted(quotas: &Quotas, verb: Verb, second: u64, tries: usize, key: fn(usize) -> String) -> usize {
        (0..tries).filter(|&i| quotas.admit(Profile::S3, verb, &key(i), second)).count()
    }

    #[test]
    fn a_directory_has_separate_read_and_write_quotas_each_second() {
        let quotas = Quotas::new();
        for second in [0, 1] {
            assert_eq!(admitted(&quotas, Verb::Get, second, 9000, |i| format!("b/dir/{i}")), 5500);
            assert_eq!(admitted(&quotas, Verb::List, second, 1, |_| "b/dir/".into()), 0);
            assert_eq!(admitted(&quotas, Verb::Put, second, 9000, |i| format!("b/dir/{i}")), 3500);
            assert_eq!(admitted(&quotas, Verb::Delete, second, 1, |_| "b/dir/0".into()), 0);
            assert_eq!(admitted(&quotas, Verb::Get, second, 9000, |i| format!("b/dir/sub/{i}")), 5500);
        }
    }

    #[test]
    fn a_hot_object_leaves_the_rest_of_the_quota_to_its_neighbours() {
        let quotas = Quotas::new();
        assert_eq!(admitted(&quotas, Verb::Get, 0, 9000, |_| "b/dir/hot".into()), 1000);
        assert_eq!(admitted(&quotas, Verb::Get, 0, 9000, |i| format!("b/dir/{i}")), 4500);
    }

    #[test]
    fn a_new_bucket_has_one_quota_for_all_its_directories() {
        let quotas = Quotas::new();
        let admit = |i: &usize| quotas.admit(Profile::NewBucket, Verb::Get, &format!("b/{i}/key"), 0);
        assert_eq!((0..20_000).filter(admit).count(), 5500);
    }

    #[test]
    fn a_name_is_rewritten_a_second_after_the_last_write_that_was_let_in() {
        let rewrites = Rewrites::default();
        let writes = [("a", 500), ("b", 600), ("a", 1499), ("a", 1500), ("b", 1550), ("a", 2400)];
        let admitted = writes.map(|(key, ms)| rewrites.admit(key, Duration::from_millis(ms)));
        assert_eq!(admitted, [true, true, false, true, false, false]);
    }

    #[test]
    fn any_number_of_directories_share_64_quotas() {
        assert_eq!(admitted(&Quotas::new(), Verb::Put, 0, 300_000, |i| format!("b/{i}/key")), 64 * 3500);
    }
}

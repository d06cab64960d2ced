//! `cargo test --release --workspace --test sql timing -- --ignored --nocapture`

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Instant;

use rootline_sql::{Limits, query};

use crate::campaign::campaign;
use crate::kit::{LIMITS, chain};
use crate::questions::*;

#[tokio::test]
#[ignore = "it only measures"]
async fn on_one_thread() {
    let (campaign, chain) = (Arc::new(campaign(2_000_000, 0.1).0), chain(400_000));
    let limits = Limits { parallelism: NonZeroUsize::MIN, ..LIMITS };
    for (name, tree, text) in [
        ("no table", &campaign, "SELECT 1"),
        ("the scan alone", &campaign, "SELECT max(body) FROM events WHERE kind IN ('fault', 'crash')"),
        ("faults by type", &campaign, FAULTS_BY_TYPE),
        ("after a slow disk", &campaign, AFTER_A_SLOW_DISK),
        ("after a snapshot", &campaign, AFTER_A_SNAPSHOT),
        ("while paused", &campaign, WHILE_PAUSED),
        ("pairs never tried", &campaign, PAIRS_NEVER_TRIED),
        ("by cut links", &campaign, BY_CUT_LINKS),
        ("share of crashes", &campaign, SHARE_OF_CRASHES),
        (
            "every node's subtree",
            &campaign,
            "SELECT sum(n) FROM (SELECT count(*) OVER subtree AS n FROM nodes)",
        ),
        ("deep path", &chain, "SELECT max(n) FROM (SELECT sum(time) OVER path AS n FROM events)"),
        (
            "deep frame",
            &chain,
            "SELECT max(n) FROM (SELECT min(time) OVER (path ROWS 100000 PRECEDING) AS n FROM events)",
        ),
    ] {
        let mut times = Vec::new();
        for _ in 0..5 {
            let start = Instant::now();
            query(tree.clone(), text, limits).await.unwrap();
            times.push(start.elapsed());
        }
        times.sort();
        println!("{name}: median {:.1?}, from {:.1?} to {:.1?}", times[2], times[0], times[4]);
    }
}

//! Finds nodes anywhere in a tree by their events, a page at a time and in id order.
//!
//! A search covers the slots between two cuts. Its `since` is the second, at which the next search begins, so
//! searches that follow one another hold each node once.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use rootline_protocol::{NodeId, Result, SearchPage, SearchQuery};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::page::{Least, fill, page_bytes};
use super::scan::{Scan, Wanted};
use super::sieve::Sieve;
use super::sources::{BANKS_IN_FLIGHT, Candidates};
use super::survey::Survey;
use super::sweep::Sweep;
use super::token::{CURSOR, SINCE, Token, UNTIL};
use crate::base::Trace;
use crate::catalog::{Cut, Snapshot, Tree};
use crate::format::rows::Row;
use crate::lsm::View;
use crate::query::Queries;
use crate::query::select::Selector;

/// A page ends early, with a cursor, once its batches of candidates have taken this long.
const PAGE_TIME: Duration = Duration::from_secs(2);
const BATCH_CANDIDATES: std::ops::Range<usize> = 128..4096;
const MANY_HITS_A_BLOCK: usize = 256;
const GROWTH: usize = 8;

#[derive(Serialize, Deserialize)]
struct Cursor {
    after: Cut,
    up_to: Cut,
    /// The first id that earlier pages do not cover.
    next_id: NodeId,
}

impl Token for Cursor {
    fn ends(&self) -> Vec<(u16, u64)> {
        self.up_to.ends()
    }
}

pub async fn search(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    query: &SearchQuery,
    trace: &Trace,
) -> Result<SearchPage> {
    let survey = Survey::new(queries, tree.clone(), &query.filter);
    let (mut cursor, views, sieve) = begin(&survey, query, trace).await?;
    let unknown_kinds = survey.unknown_kinds(&views, &query.filter, &query.selection).await?;
    let mut kinds = query.filter.kinds.clone();
    kinds.iter_mut().for_each(|kinds| kinds.retain(|kind| !unknown_kinds.contains_key(kind)));
    let candidates =
        Candidates::new(&survey, cursor.up_to.regions_since(&cursor.after, &tree), kinds.as_ref());
    // What is new since an earlier search is little anyway.
    let named = if cursor.after == Cut::default() { sieve.blocks_under(&views).await? } else { None };
    let (sieve, cut) = (Arc::new(sieve), cursor.up_to.clone());
    let may_sweep = cursor.after == Cut::default() && named.is_none();
    let sweep = may_sweep.then_some(Sweep { sieve: &sieve, cut: &cut, views: &views, kinds: kinds.as_ref() });
    let (candidates, mut candidates_seen) = (candidates.with(named), 0);
    let scan = Scan::new(&survey, Selector::new(query.filter.clone(), true), Wanted::All);

    let thinned = tree.is_thinned(query.filter.kinds.as_ref()).await?;
    let (mut page, mut began) = (SearchPage { unknown_kinds, thinned, ..SearchPage::default() }, None);
    let (page_bytes, terms) = (page_bytes(&survey, query.limit + 1), candidates.terms.len().max(1));
    let candidate_bytes = BANKS_IN_FLIGHT * terms * size_of::<Row>();
    let largest_batch = (page_bytes / candidate_bytes).clamp(BATCH_CANDIDATES.start, BATCH_CANDIDATES.end);
    // One more than the limit tells a last page from a full one.
    let mut rows = query.limit + 1;
    let mut batch = (rows / MANY_HITS_A_BLOCK).clamp(BATCH_CANDIDATES.start, largest_batch).min(rows);
    while cursor.next_id < NodeId::MAX {
        if began.is_some_and(|began: Instant| began.elapsed() > PAGE_TIME)
            || page.rows.memory_bytes() > page_bytes
        {
            break;
        }
        let (found, missing) = (page.rows.len(), query.limit + 1 - page.rows.len());
        // At the pace so far. A first few candidates say little about that.
        let needed = (missing * candidates_seen / (found + 1)) as u64;
        if let Some(sweep) = sweep.as_ref().filter(|_| candidates_seen >= BATCH_CANDIDATES.start)
            && let Some(step) = sweep.step(cursor.next_id, needed)
        {
            let (end, least) = (step.0.end, queries.scanning(sweep.run(step, missing)).await?);
            cursor.next_id = end.min(least.end());
            if let Some(left_out) = fill(&mut page.rows, query.limit, &least.take()) {
                cursor.next_id = left_out;
                break;
            }
            continue;
        }
        survey.admission.hold(batch * candidate_bytes).await;
        let ids = candidates.first(cursor.next_id, batch).await?;
        candidates_seen += ids.len();
        began.get_or_insert_with(Instant::now);
        let (blocks, end) = candidates.blocks(&ids, cursor.next_id).await?;
        let least = Least::new(&scan, rows);
        least.read(stream::iter(blocks).map(Ok).boxed()).await?;
        let end = if ids.len() < batch { NodeId::MAX } else { end };
        cursor.next_id = end.min(least.end());
        if let Some(left_out) = fill(&mut page.rows, query.limit, &sieve.keep(least.take()).await?) {
            cursor.next_id = left_out;
            break;
        }
        match cursor.next_id < end {
            true => rows = rows.saturating_mul(GROWTH).min(page_bytes),
            false => batch = largest_batch.min(GROWTH * batch),
        }
    }
    Ok(match cursor.next_id {
        NodeId::MAX => SearchPage { since: Some(SINCE.write(&tree, &cursor.up_to).await?), ..page },
        _ => SearchPage { cursor: Some(CURSOR.write(&tree, &cursor).await?), ..page },
    })
}

/// Only a first page takes a snapshot. The views hold at least what the cursor covers.
async fn begin(
    survey: &Arc<Survey>,
    query: &SearchQuery,
    trace: &Trace,
) -> Result<(Cursor, Vec<Arc<View>>, Sieve)> {
    let tree = &survey.tree;
    if let Some(cursor) = &query.cursor {
        let sieve = Sieve::new(survey, &query.filter, &query.selection);
        let (views, sieve) = tokio::try_join!(biased; tree.prove_all(trace), sieve)?;
        return Ok((CURSOR.read(tree, cursor).await?, views, sieve));
    }
    let (Snapshot { cut, views, .. }, sieve) =
        Sieve::with_snapshot(survey, &query.filter, &query.selection).await?;
    let after = match query.since.as_deref() {
        None => Cut::default(),
        Some(SearchQuery::NOW) => cut.clone(),
        Some(since) => SINCE.read(tree, since).await?,
    };
    let up_to = match &query.until {
        None => cut,
        Some(until) => UNTIL.read(tree, until).await?,
    };
    Ok((Cursor { after, up_to, next_id: 0 }, views, sieve))
}

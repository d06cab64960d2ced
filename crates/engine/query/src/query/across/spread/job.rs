//! What a helper is to do with each part. It runs the code that the leader does, and sends as little as it can.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rootline_protocol::{EventFilter, GroupBy, NodeId, Result, sql};
use serde::{Deserialize, Serialize};

use super::parts::Part;
use super::{MOST_PARTS_AT_ONCE, Work};
use crate::admission::Class;
use crate::catalog::Tree;
use crate::query::Queries;
use crate::query::across::sieve::{Sieve, Sifting};
use crate::query::across::sources::{FILES_IN_FLIGHT, Sources, all_blocks};
use crate::query::across::survey::Survey;
use crate::query::across::{census, counts, nearest, outcomes, sweep, tables};

#[derive(Serialize, Deserialize)]
pub enum Job {
    Counts(Sifting, GroupBy),
    /// Along the path to this leaf, by these kinds.
    Outcomes(Sifting, NodeId, Arc<[String]>),
    /// So many of the hits with the least ids.
    Search(Sifting, usize),
    Census(EventFilter),
    Table(sql::Scan),
    /// Among these chosen nodes.
    Leaps(Arc<[NodeId]>),
}

impl Job {
    /// About its size.
    pub(super) fn bytes(&self) -> usize {
        match self {
            Job::Counts(sifting, _) | Job::Outcomes(sifting, ..) | Job::Search(sifting, _) => sifting.bytes(),
            Job::Census(_) | Job::Table(_) => 0,
            Job::Leaps(ids) => size_of_val(&ids[..]),
        }
    }

    /// `None` for those of SQL.
    fn filter(&self) -> Option<&EventFilter> {
        match self {
            Job::Counts(sifting, _) | Job::Outcomes(sifting, ..) | Job::Search(sifting, _) => {
                Some(&sifting.filter)
            }
            Job::Census(filter) => Some(filter),
            Job::Table(_) | Job::Leaps(_) => None,
        }
    }

    pub(super) fn kinds(&self) -> Option<&BTreeSet<String>> {
        if let Job::Table(scan) = self { scan.kinds.as_ref() } else { self.filter()?.kinds.as_ref() }
    }

    /// In the queues that the question has on its leader.
    pub(super) fn survey(&self, queries: &Arc<Queries>, tree: Arc<Tree>) -> Arc<Survey> {
        match self.filter() {
            Some(filter) => Survey::new(queries, tree, filter),
            None => Survey::stream_within(&Arc::new(queries.limits.admission(Class::Sql)), queries, tree),
        }
    }

    pub(super) async fn prepare(&self, survey: &Arc<Survey>) -> Result<Work<Bytes>> {
        Ok(match self {
            Job::Counts(sifting, group_by) => {
                counts::for_leader(Sieve::like(survey, sifting).await?, *group_by)
            }
            Job::Outcomes(sifting, leaf, kinds) => {
                outcomes::for_leader(Sieve::like(survey, sifting).await?, *leaf, kinds.clone()).await?
            }
            Job::Search(sifting, rows) => sweep::for_leader(Sieve::like(survey, sifting).await?, *rows),
            Job::Census(filter) => census::for_leader(survey, filter),
            Job::Table(scan) => tables::for_leader(survey, scan).await?,
            Job::Leaps(ids) => nearest::for_leader(survey, ids),
        })
    }
}

pub(super) fn sources(survey: &Survey, part: Part, kinds: Option<BTreeSet<String>>) -> Sources {
    all_blocks(vec![part.region(&survey.tree)], kinds, FILES_IN_FLIGHT / MOST_PARTS_AT_ONCE)
}

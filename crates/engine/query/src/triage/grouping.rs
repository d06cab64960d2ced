//! Which events are crashes, and how they are grouped.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use rootline_protocol::{EventFilter, Naming, NodeId, RawEvent, Result, Rules, Signature, lines};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::base::Runtime;
use crate::catalog::Tree;
use crate::format::bug_table::{ANOTHER, FINER, under};
use crate::project::{self, Project};

#[derive(Clone, Default)]
pub struct Grouping {
    pub kinds: BTreeSet<String>,
    pub rules: Rules,
    /// Other rules, by their fingerprints, each with the signatures whose crashes are to be found again.
    pub followed: BTreeMap<u64, (Rules, BTreeSet<Signature>)>,
    /// The nodes whose crashes do not count.
    pub skipped: RangeSet<NodeId>,
}

impl Grouping {
    pub async fn of(tree: &Tree, kinds: &BTreeSet<String>) -> Result<Grouping> {
        Grouping::by(&Project::of(tree).await?, kinds, &tree.storage.runtime).await
    }

    pub async fn by(project: &Project, kinds: &BTreeSet<String>, runtime: &Runtime) -> Result<Grouping> {
        let rules = project::compile(runtime, project.naming()).await?;
        let mut grouping = Grouping { kinds: kinds.clone(), rules, ..Grouping::default() };
        grouping.follow_marks(project, runtime).await?;
        Ok(grouping)
    }

    /// All of them, so that every reader uses the same table.
    pub async fn follow_marks(&mut self, project: &Project, runtime: &Runtime) -> Result<()> {
        for (fingerprint, naming) in &project.namings {
            let marks = project.marks.iter().filter(|mark| mark.namings.contains(fingerprint));
            let signatures = marks.map(|mark| mark.signature).collect();
            self.follow(naming, signatures, runtime).await?;
        }
        Ok(())
    }

    pub async fn follow(
        &mut self,
        naming: &Naming,
        signatures: BTreeSet<Signature>,
        runtime: &Runtime,
    ) -> Result<()> {
        if naming != self.rules.naming() && !signatures.is_empty() {
            let rules = project::compile(runtime, naming.clone()).await?;
            self.followed
                .entry(naming.fingerprint())
                .or_insert((rules, BTreeSet::new()))
                .1
                .extend(signatures);
        }
        Ok(())
    }

    /// Those of the followed signatures that are this crash's, each also as it is `under` its naming.
    pub fn former_signatures(&self, crash: &RawEvent, text: &str, now: Signature) -> Vec<Signature> {
        // Most rules match few crashes, so most namings agree.
        let (mut known, mut former) = (BTreeMap::new(), Vec::new());
        for (&naming, (rules, signatures)) in &self.followed {
            let sign = || {
                let then = rules.text_of_crash(crash.kind, crash.body);
                (Signature::of(&then), then != text && lines::says_more(text, &then))
            };
            let (own, is_finer) =
                *known.entry((rules.naming().steps, rules.applied_to(crash.body))).or_insert_with(sign);
            former.extend((own != now).then_some(under(naming, ANOTHER)));
            former.extend(is_finer.then_some(under(naming, FINER)));
            if signatures.contains(&own) {
                former.extend([own, under(naming, own)].into_iter().filter(|&name| name != now));
            }
        }
        former
    }

    /// Today's text of a crash whose body is gone. Its kind was no part of that, so no rule changes it.
    pub fn regroup(&self, text: &str, made_by: &Naming) -> String {
        let mut named = self.kinds.iter().filter(|kind| *kind != "crash");
        let of_body = named.find_map(|kind| text.strip_suffix(&format!(" ({kind})"))).unwrap_or(text);
        self.rules.regroup(of_body, &made_by.rules) + &text[of_body.len()..]
    }

    pub fn filter(&self) -> EventFilter {
        EventFilter::of_kinds(&self.kinds)
    }

    pub fn fingerprint(&self) -> u64 {
        let followed =
            Vec::from_iter(self.followed.iter().map(|(rules, (_, signatures))| (rules, signatures)));
        let skipped = Vec::from_iter(self.skipped.iter());
        let rest = postcard::to_stdvec(&(&self.kinds, followed, skipped)).expect("it is plain data");
        xxh3_64_with_seed(&rest, self.rules.naming().fingerprint())
    }
}

//! Gives the bugs that a pruning has stored their names under today's rules. The crashes that remain show those. Where
//! none does, only the text is left to go by. Either way a bug with lost crashes is then [unsure](super::baseline).

use std::collections::BTreeSet;

use itertools::Itertools;
use rootline_protocol::{Naming, Result, Rule, Rules, Signature, Steps};

use super::{Findings, Grouping};
use crate::catalog::Tree;
use crate::format::bug_table::{Commit, Group, Sample, Summary, UNSURE, under};
use crate::format::findings::{StoredBug, StoredFindings};
use crate::project::Project;

/// Lets the grouping follow the stored bugs, and returns the rules that have made their texts, if those are known.
pub async fn follow_stored(
    grouping: &mut Grouping,
    tree: &Tree,
    stored: &StoredFindings,
) -> Result<Option<Naming>> {
    let lists = match &stored.rule_list {
        Some(rules) => vec![rules.clone()],
        // Format 8 stored only their fingerprint. Most often, rules have only been added since.
        None => {
            let Project { rules, namings, .. } = Project::of(tree).await?;
            let beginnings = (0..=rules.len()).map(|length| rules[..length].to_vec());
            beginnings.chain(namings.into_values().map(|naming| naming.rules)).collect()
        }
    };
    let namings =
        lists.into_iter().flat_map(|rules| Steps::ALL.map(|steps| Naming { steps, rules: rules.clone() }));
    let Some(naming) =
        Vec::from_iter(namings).into_iter().find(|naming| naming.fingerprint() == stored.rules)
    else {
        return Ok(None);
    };
    let texts = stored.bugs.values().flatten().map(|bug| &*bug.text);
    let signatures =
        texts.filter(|text| !naming.agrees_on(text, grouping.rules.naming())).map(Signature::of).collect();
    grouping.follow(&naming, signatures, &tree.storage.runtime).await?;
    Ok(Some(naming))
}

pub struct Regrouping<'a> {
    pub grouping: &'a Grouping,
    pub made_by: Option<Naming>,
    pub stored: &'a StoredFindings,
    pub remaining: &'a Summary,
    /// The paths that a pruning keeps may hold all the crashes.
    pub has_lost_crashes: bool,
}

impl Regrouping<'_> {
    /// A bug that today's rules would split stays whole, since the counts of its parts are lost.
    pub fn add(&self, kind: &str, bug: &StoredBug, found: &mut Findings) {
        let (rules, former) = (&self.grouping.rules, Signature::of(&bug.text));
        let has_other_rules =
            self.made_by.as_ref().is_none_or(|then| !then.agrees_on(&bug.text, rules.naming()));
        let other_rules = self.made_by.as_ref().filter(|_| has_other_rules);
        let heirs =
            self.remaining.heirs(other_rules.map_or(former, |then| under(then.fingerprint(), former)));
        let whole = heirs.iter().exactly_one().ok().map(|heir| &self.remaining.groups[heir]);
        let whole = whole.filter(|heir| {
            heir.count == bug.count || !may_be_a_part(&heir.text, &bug.text, self.made_by.as_ref(), rules)
        });
        let text = match (whole, &self.made_by) {
            (Some(heir), _) if has_other_rules => heir.text.clone(),
            (None, Some(made_by)) if heirs.is_empty() => self.grouping.regroup(&bug.text, made_by),
            _ => bug.text.clone(),
        };
        let now = Signature::of(&text);
        if has_other_rules && whole.is_none() {
            found.of_other_rules.insert(now);
        }
        found.summary.renamings.extend((has_other_rules && self.has_lost_crashes).then_some((UNSURE, now)));

        let present = heirs.iter().flat_map(|&heir| [heir, under(rules.naming().fingerprint(), heir)]);
        let stored = self.made_by.iter().map(|naming| under(naming.fingerprint(), former));
        let names = BTreeSet::from_iter(present.chain(stored).chain([former]));
        let renamings = self.stored.renamings.iter().chain(&self.remaining.renamings);
        let earlier = renamings.filter(|(_, to)| names.contains(to)).map(|(from, _)| from);
        found
            .summary
            .renamings
            .extend(earlier.chain(&names).filter(|&&name| name != now).map(|&name| (name, now)));

        let [first, newest] =
            bug.commits.map(|[era, ms, slot, id]| Commit { era: era as usize, ms, slot, id });
        let runs = self.stored.runs_before_copies.get(kind).and_then(|runs| runs.get(&former));
        found.pruned_runs.add(now, newest, runs);
        let (count, shallowest) = (bug.count, bug.shallowest);
        found.summary.add(now, Group { text, count, first, newest, shallowest, sample: Sample::default() });
    }
}

/// Whether finer rules or steps may have given this `heir` only some of the crashes that had the `former` text.
fn may_be_a_part(heir: &str, former: &str, made_by: Option<&Naming>, rules: &Rules) -> bool {
    let Some(Naming { rules: then, steps }) = made_by else { return false };
    let (now, is_keep) = (&rules.naming().rules, |rule: &Rule| matches!(rule, Rule::Keep(_)));
    let are_finer = !steps.agrees_on(former, rules.naming().steps)
        || heir.ends_with(']') && now.iter().any(|rule| is_keep(rule) && !then.contains(rule))
        || then.iter().any(|rule| !is_keep(rule) && !now.contains(rule));
    are_finer && heir != rules.regroup(former, then)
}

/// Whether the texts differ only by what `keep` rules have added to the first.
pub fn is_part_of(part: &str, whole: &str) -> bool {
    part.strip_prefix(whole).is_some_and(|kept| kept.starts_with(" ["))
}

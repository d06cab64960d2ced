//! Gives the bugs that a pruning has stored their names under today's rules. The crashes that remain show those. Where
//! none does, only the text is left to go by.

use std::collections::BTreeSet;

use itertools::Itertools;
use rootline_protocol::{Naming, Result, Rule, Rules, Signature, Steps};

use super::{Findings, Grouping};
use crate::catalog::Tree;
use crate::format::bug_table::{Commit, Group, Sample, Summary, UNSPLIT, under};
use crate::format::findings::{StoredBug, StoredFindings};
use crate::project::Project;

pub const DOUBT_BY_RULES: &str = "the earlier tree's crashes were pruned, and the rules may now tell them from these; \
     mark this bug, or compare with another tree";
const DOUBT_BY_RELEASE: &str = "the earlier tree's crashes were pruned by a release that read less of them; \
     mark this bug, or compare with another tree";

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
    let signatures = stored.bugs.values().flatten().map(|bug| Signature::of(&bug.text)).collect();
    grouping.follow(&naming, signatures, &tree.storage.runtime).await?;
    Ok(Some(naming))
}

pub struct Regrouping<'a> {
    pub grouping: &'a Grouping,
    pub made_by: Option<Naming>,
    pub stored: &'a StoredFindings,
    pub remaining: &'a Summary,
}

impl Regrouping<'_> {
    /// A bug that today's rules would split stays whole, since the counts of its parts are lost.
    pub fn add(&self, bug: &StoredBug, found: &mut Findings) {
        let (rules, former) = (&self.grouping.rules, Signature::of(&bug.text));
        let has_other_rules = self.made_by.as_ref() != Some(rules.naming());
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
            found.summary.renamings.extend(may_split(rules, self.made_by.as_ref()).then_some((UNSPLIT, now)));
        }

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
        let (count, shallowest) = (bug.count, bug.shallowest);
        found.summary.add(now, Group { text, count, first, newest, shallowest, sample: Sample::default() });
    }
}

/// Whether finer rules may have given this `heir` only some of the crashes that had the `former` text.
pub fn may_be_a_part(heir: &str, former: &str, made_by: Option<&Naming>, rules: &Rules) -> bool {
    let Some(Naming { rules: then, .. }) = made_by else { return false };
    let (now, is_keep) = (&rules.naming().rules, |rule: &Rule| matches!(rule, Rule::Keep(_)));
    let are_finer = heir.ends_with(']') && now.iter().any(|rule| is_keep(rule) && !then.contains(rule))
        || then.iter().any(|rule| !is_keep(rule) && !now.contains(rule));
    are_finer && heir != rules.regroup(former, then)
}

fn may_split(rules: &Rules, made_by: Option<&Naming>) -> bool {
    made_by.is_none_or(|then| rules.naming().may_be_joined_by(then))
}

/// Why a crash of today may be of another bug than those which had its former text, if none of them is left.
pub fn doubt_of(is_renamed: bool, made_by: Option<&Naming>, rules: &Rules) -> Option<&'static str> {
    // An `only` rule is sought in the whole body, so it may find what the former text lacks.
    let is_later_only =
        |rule| matches!(rule, &Rule::Only(_)) && made_by.is_none_or(|then| !then.rules.contains(rule));
    if may_split(rules, made_by) || is_renamed && rules.naming().rules.iter().any(is_later_only) {
        return Some(DOUBT_BY_RULES);
    }
    (is_renamed && made_by?.steps != rules.naming().steps).then_some(DOUBT_BY_RELEASE)
}

/// Whether the texts differ only by what `keep` rules have added to the first.
pub fn is_part_of(part: &str, whole: &str) -> bool {
    part.strip_prefix(whole).is_some_and(|kept| kept.starts_with(" ["))
}

/// Whether a later `keep` rule may match the lost bodies of this text, though not the text itself. It shows that by
/// matching `others` with that text, or by naming words that the text has.
pub fn may_be_kept_apart(text: &str, made_by: &Naming, rules: &Rules, others: &Summary) -> bool {
    let mut later = rules.naming().rules.iter().filter(|rule| !made_by.rules.contains(rule));
    let in_text = words(text);
    let concerns_it = |rule: &Rule| {
        let Rule::Keep(pattern) = rule else { return false };
        pattern.split('|').map(words_in_pattern).any(|words| !words.is_empty() && words.is_subset(&in_text))
            || others.groups.values().any(|other| is_part_of(&other.text, text))
    };
    later.any(concerns_it) && rules.regroup(text, &made_by.rules) == text
}

/// Whether earlier steps have taken another line or frame of the `heir`'s crashes, which other bugs may share.
pub fn was_misread(heir: &str, former: &str, made_by: &Naming, rules: &Rules) -> bool {
    let (now, then) = (words(heir), words(&rules.regroup(former, &made_by.rules)));
    made_by.steps != rules.naming().steps && !now.is_subset(&then) && !then.is_subset(&now)
}

fn words(text: &str) -> BTreeSet<String> {
    text.split(|sign: char| !sign.is_alphabetic())
        .filter(|word| word.len() > 1)
        .map(str::to_lowercase)
        .collect()
}

/// Outside its escapes, classes and flags.
fn words_in_pattern(pattern: &str) -> BTreeSet<String> {
    let (mut signs, mut plain) = (pattern.chars().peekable(), String::new());
    while let Some(sign) = signs.next() {
        plain.push(sign);
        _ = match sign {
            '\\' => signs.next(),
            '[' | '{' => signs.find(|end| matches!(end, ']' | '}')),
            '(' if signs.peek() == Some(&'?') => signs.find(|end| matches!(end, ')' | ':' | '>')),
            _ => None,
        };
    }
    words(&plain)
}

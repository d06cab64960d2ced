//! A project as format 8 stored it.

use std::collections::BTreeMap;

use itertools::Itertools;
use rootline_protocol::{Naming, Rule, Signature, Status, Steps, Trees};
use serde::{Deserialize, Serialize};

use crate::format::project::{ProjectRecord, SCOPE_OF_LOST_RULES, StoredMark, StoredRule};
use crate::format::record::Record;

#[derive(Serialize, Deserialize)]
pub struct OldProject {
    version: u64,
    /// A tree has the last list whose scope it is in.
    rules: Vec<(Trees, Vec<Rule>)>,
    marks: Vec<OldMark>,
}

#[derive(Serialize, Deserialize)]
struct OldMark {
    signature: Signature,
    status: Status,
    link: Option<String>,
    tree: String,
    scope: Trees,
    marked_ms: u64,
    fixed_after_ms: u64,
}

impl Record for OldProject {
    const MAGIC: [u8; 4] = *b"RLPJ";
}

impl From<OldProject> for ProjectRecord {
    fn from(old: OldProject) -> Self {
        let (mut record, mut namings) =
            (ProjectRecord { version: old.version, ..Self::default() }, BTreeMap::new());
        for (scope, list) in &old.rules {
            record.old_scopes.push(scope.clone());
            let earlier = record.rules.iter().map(|entry| (entry.rule.clone(), true)).collect_vec();
            let entries = earlier.into_iter().chain(list.iter().map(|rule| (rule.clone(), false)));
            record.add_rules(entries.map(|(rule, is_removed)| StoredRule {
                rule,
                is_removed,
                scope: scope.clone(),
                order: 0,
            }));
        }
        // Each write made one list or one mark, so nothing was replaced if all of them are there.
        if !old.rules.is_empty() && old.version != (old.rules.len() + old.marks.len()) as u64 {
            record.old_scopes.push(SCOPE_OF_LOST_RULES);
        }
        for OldMark { signature, status, link, tree, scope, marked_ms, fixed_after_ms } in old.marks {
            let rules =
                old.rules.iter().rfind(|(scope, _)| scope.includes(&tree)).map(|(_, rules)| rules.clone());
            // A rule may have renamed a fixed bug since its mark.
            let rules = rules.unwrap_or_default();
            let fewest = if status == Status::Fixed { 0 } else { rules.len() };
            let lists = (fewest..=rules.len()).map(|length| rules[..length].to_vec());
            let own = lists.map(|rules| Naming { steps: Steps::Format8, rules }).collect_vec();
            record.marks.push(StoredMark {
                signature,
                status,
                link: Some(link.unwrap_or_default()),
                tree,
                scope,
                marked_ms,
                fixed_after_ms,
                namings: own.iter().map(Naming::fingerprint).collect(),
                text: None,
                replaces: [].into(),
                order: marked_ms,
            });
            namings.extend(own.into_iter().map(|naming| (naming.fingerprint(), naming)));
        }
        ProjectRecord { namings, ..record }
    }
}

#[test]
fn a_project_of_format_8_stays_readable() {
    let stored =
        b"RLPJ\x01\x00\x03\x02\x00\x01\x00\x01x\x01\x01\x06raft-*\x03\x00\x01m\x01\x01k\x02\x01o\x02\
        \x1000000000000000ab\x02\x01\x0ahttp://t/7\x06raft-1\x00\x09\x08\
        \x1000000000000000ab\x01\x00\x06raft-1\x00\x09\x08";
    let record = ProjectRecord::decode(&crate::base::wire::frame(stored.to_vec())).unwrap();
    let rules_of = |tree| record.rules_of(tree).into_iter().map(|entry| entry.rule.clone()).collect_vec();
    let rules = vec![Rule::Mask("m".into()), Rule::Keep("k".into()), Rule::Only("o".into())];
    assert_eq!([rules_of("raft-1"), rules_of("raft")], [rules.clone(), vec![Rule::Mask("x".into())]]);

    let namings =
        [0, 1, 2, 3].map(|length| Naming { steps: Steps::Format8, rules: rules[..length].to_vec() });
    let fixed = StoredMark {
        signature: Signature(0xab),
        status: Status::Fixed,
        link: Some("http://t/7".into()),
        tree: "raft-1".into(),
        scope: Trees::All,
        marked_ms: 9,
        fixed_after_ms: 8,
        namings: namings.iter().map(Naming::fingerprint).collect(),
        text: None,
        replaces: [].into(),
        order: 9,
    };
    let known = StoredMark {
        status: Status::Known,
        link: Some(String::new()),
        namings: [namings[3].fingerprint()].into(),
        ..fixed.clone()
    };
    assert_eq!((record.version, &record.marks), (3, &vec![fixed, known]));
    assert_eq!(record.namings, namings.map(|naming| (naming.fingerprint(), naming)).into());
    assert_eq!(ProjectRecord::decode(&record.encode()), Some(record));
}

//! A **project** is the trees whose names begin with the same word. They share rules for signatures, and marks.
//!
//! Teams may share a project by accident. So what a token writes holds only for the trees on which it has that right,
//! and a mark is shown only to those who may read the tree through which it was made.

mod editing;
mod stored;

use std::collections::{BTreeMap, BTreeSet};

pub use editing::{Author, set_mark, set_rules};
use rootline_protocol::identity::Revision;
use rootline_protocol::{Mark, Naming, Result, Rule, Rules, Steps, Trees, limits};
pub use stored::{load, name_of, names_of, swap};

use crate::base::Runtime;
use crate::catalog::Tree;
use crate::format::project::{ProjectRecord, SCOPE_OF_LOST_RULES, StoredMark};

/// What a project's record says about one of its trees, as of now.
pub struct Project {
    pub rules: Vec<Rule>,
    /// Latest last, whoever may see them.
    pub marks: Vec<StoredMark>,
    pub namings: BTreeMap<u64, Naming>,
    pub revision: Revision,
    /// Under format 8, which kept no trace of those that were removed.
    pub had_old_rules: bool,
    /// Whether its record shows that one of those lists may have been replaced.
    pub lacks_old_rules: bool,
    rule_history: Vec<(u64, Vec<Rule>)>,
}

impl Project {
    pub async fn of(tree: &Tree) -> Result<Project> {
        let own = load(&tree.storage.store, name_of(&tree.name)).await?;
        let (revision, record) = (own.changes.revision(), after(former_record(tree).await?, own));
        let rules = record.rules_of(&tree.name).into_iter().map(|entry| entry.rule.clone()).collect();
        let rule_history = record.rule_history_of(&tree.name);
        let marks = record.marks.into_iter().filter(|mark| mark.scope.includes(&tree.name)).collect();
        let had_old_rules = !record.old_scopes.is_empty();
        let lacks_old_rules = record.old_scopes.contains(&SCOPE_OF_LOST_RULES);
        Ok(Project {
            rules,
            marks,
            namings: record.namings,
            revision,
            had_old_rules,
            lacks_old_rules,
            rule_history,
        })
    }

    pub fn naming(&self) -> Naming {
        Naming { steps: Steps::Latest, rules: self.rules.clone() }
    }

    /// Those by which the tree's bugs may have been listed before.
    pub fn former_namings(&self) -> BTreeSet<Naming> {
        let namings = self.rule_history.iter().flat_map(|(order, rules)| {
            let steps = [Steps::Latest, Steps::Format11, Steps::Format10Released]
                .into_iter()
                .chain((*order == 0).then_some(Steps::Format8));
            steps.map(|steps| Naming { steps, rules: rules.clone() })
        });
        namings.chain(self.namings.values().cloned()).filter(|naming| *naming != self.naming()).collect()
    }

    /// Those that a reader of these trees may see, latest last.
    pub fn marks_for<'a>(&'a self, readable: &'a Trees) -> impl Iterator<Item = &'a StoredMark> {
        self.marks.iter().filter(|mark| readable.includes(&mark.tree))
    }
}

/// What one bug's marks say together: the last one's status, and the last link that any has set.
pub fn shown(marks: &[&StoredMark]) -> Option<Mark> {
    let &&StoredMark { signature, status, ref tree, marked_ms, .. } = marks.last()?;
    let link = marks.iter().rev().find_map(|mark| mark.link.clone()).filter(|link| !link.is_empty());
    Some(Mark { signature, status, link, tree: tree.clone(), marked_ms })
}

async fn former_record(tree: &Tree) -> Result<Option<ProjectRecord>> {
    let Some(name) = stored::former_name_of(&tree.name) else { return Ok(None) };
    let of_format_8 = load(&tree.storage.store, name).await?;
    let Some(name) = stored::name_within_a_date(&tree.name) else { return Ok(Some(of_format_8)) };
    let mut shared = load(&tree.storage.store, name).await?;
    shared.marks.retain(|mark| name_of(&mark.tree) == name_of(&tree.name));
    Ok(Some(after(Some(of_format_8), shared)))
}

fn after(former: Option<ProjectRecord>, own: ProjectRecord) -> ProjectRecord {
    let Some(mut both) = former else { return own };
    both.add_rules(own.rules);
    both.add_marks(&own.marks, own.namings.into_values());
    both
}

pub async fn rules(tree: &Tree) -> Result<Rules> {
    compile(&tree.storage.runtime, Project::of(tree).await?.naming()).await
}

pub async fn compile(runtime: &Runtime, naming: Naming) -> Result<Rules> {
    runtime.compute(naming.rules.len() * limits::COMPILED_REGEX_BYTES, move || Rules::of(naming)).await
}

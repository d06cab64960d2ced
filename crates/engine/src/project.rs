//! A **project** is the trees whose names begin with the same word. They share rules for signatures, and marks.
//!
//! Teams may share a project by accident. So what a token writes holds only for the trees on which it has that right,
//! and a mark is shown only to those who may read the tree through which it was made.

use std::collections::BTreeMap;

use futures::future::try_join;
use rootline_protocol::{Code, Result, Rule, Rules, Signature, Trees, limits};

use crate::base::{Runtime, Trace};
use crate::catalog::Tree;
use crate::format::names;
use crate::format::project::{ProjectRecord, StoredMark};
use crate::format::record::Record;
use crate::store::Store;

/// `raft` for `raft-monday`, `raft_2` and `raft17`. Names that begin with a digit are all of one project.
pub fn name_of(tree: &str) -> &str {
    tree.split(|letter: char| !letter.is_ascii_lowercase())
        .next()
        .filter(|word| !word.is_empty())
        .unwrap_or("0")
}

/// What a project's record says about one of its trees, as of now.
pub struct Project {
    pub rules: Vec<Rule>,
    /// Latest last.
    marks: Vec<StoredMark>,
}

impl Project {
    pub async fn of(tree: &Tree) -> Result<Project> {
        Ok(Project::within(load(&tree.storage.store, &tree.name).await?, &tree.name))
    }

    fn within(ProjectRecord { rules, mut marks, .. }: ProjectRecord, tree: &str) -> Project {
        let rules = rules.into_iter().rfind(|(scope, _)| scope.includes(tree));
        marks.retain(|mark| mark.scope.includes(tree));
        Project { rules: rules.map(|(_, rules)| rules).unwrap_or_default(), marks }
    }

    /// Each bug's latest mark, among those that a reader of these trees may see.
    pub fn marks(&self, readable: &Trees) -> BTreeMap<Signature, StoredMark> {
        let seen = self.marks.iter().filter(|mark| readable.includes(&mark.tree));
        seen.map(|mark| (mark.signature, mark.clone())).collect()
    }
}

pub async fn rules(tree: &Tree) -> Result<Rules> {
    compile(&tree.storage.runtime, &Project::of(tree).await?.rules).await
}

pub async fn compile(runtime: &Runtime, rules: &[Rule]) -> Result<Rules> {
    let rules = rules.to_vec();
    runtime.compute(rules.len() * limits::COMPILED_REGEX_BYTES, move || Rules::new(&rules)).await
}

pub async fn set_rules(tree: &Tree, scope: &Trees, rules: &[Rule]) -> Result<()> {
    compile(&tree.storage.runtime, rules).await?;
    let replace = |record: &mut ProjectRecord| {
        record.rules.retain(|(earlier, _)| !scope.is_all() && earlier != scope);
        record.rules.push((scope.clone(), rules.to_vec()));
    };
    change(tree, replace).await
}

pub async fn set_mark(tree: &Tree, mark: &StoredMark) -> Result<()> {
    change(tree, |record| record.add_mark(mark)).await
}

async fn change(tree: &Tree, change: impl Fn(&mut ProjectRecord)) -> Result<()> {
    let name = name_of(&tree.name);
    let within_the_limit = |record: &mut ProjectRecord| {
        change(record);
        if record.encode().len() > limits::PROJECT_BYTES {
            let most = limits::PROJECT_BYTES >> 20;
            let message = format!(
                "the project {name} has {most} MiB of marks; remove some links, or begin another project"
            );
            return Err(Code::TooLarge.error(message));
        }
        Ok(())
    };
    swap(&tree.storage.store, &tree.name, within_the_limit).await
}

/// The record of this tree's project. It is stored twice, since a lost one would read as empty.
pub async fn load(store: &Store, tree: &str) -> Result<ProjectRecord> {
    let read = async |path| store.load::<ProjectRecord>(&path, &Trace::default()).await;
    let name = name_of(tree);
    let (mut record, copy) = try_join(read(names::project(name)), read(names::project_copy(name))).await?;
    record.catch_up(&copy);
    Ok(record)
}

pub async fn swap(
    store: &Store,
    tree: &str,
    change: impl Fn(&mut ProjectRecord) -> Result<()>,
) -> Result<()> {
    let (name, latest) = (name_of(tree), load(store, tree).await?);
    let change = |record: &mut ProjectRecord| {
        record.catch_up(&latest);
        change(record)
    };
    let saved = store.swap(&names::project(name), change).await?;
    let follow = |copy: &mut ProjectRecord| {
        copy.follow(&saved);
        Ok(())
    };
    store.swap(&names::project_copy(name), follow).await.map(drop)
}

#[test]
fn a_project_is_a_names_first_word() {
    let names = ["raft", "raft-monday", "raft_2", "raft17", "rafts", "2027-01-08"];
    assert_eq!(names.map(name_of), ["raft", "raft", "raft", "raft", "rafts", "0"]);
}

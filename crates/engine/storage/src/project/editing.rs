//! Changes a project's rules and marks. A change that names the revision it saw undoes no later one.

use rootline_protocol::identity::Revision;
use rootline_protocol::{Code, Naming, Result, Rule, Trees, limits};
use serde::Serialize;

use super::{Project, after, compile, former_record, name_of, swap};
use crate::catalog::Tree;
use crate::format::changes::Change;
use crate::format::project::{ProjectRecord, StoredMark, Subject};

pub struct Author {
    /// Where it has the right for this change.
    pub scope: Trees,
    pub seen: Option<Revision>,
}

impl Author {
    /// One that may change every tree, and replaces whatever is there.
    pub const UNLIMITED: Self = Author { scope: Trees::All, seen: None };

    fn asks(&self, tree: &Tree, request: impl Serialize) -> Change {
        Change::new(self.seen, &(request, &self.scope, &tree.name), tree.storage.runtime.random())
    }
}

pub async fn set_rules(tree: &Tree, author: &Author, rules: &[Rule]) -> Result<()> {
    let runtime = &tree.storage.runtime;
    // Several authors may together have set more than the limit, and must be able to remove them one by one.
    if rules.len() > limits::RULES && rules.len() > Project::of(tree).await?.rules.len() {
        return Err(Code::TooLarge.error(format!("a project may have at most {} rules", limits::RULES)));
    }
    compile(runtime, Naming { rules: rules.to_vec(), ..Naming::default() }).await?;
    let former = former_record(tree).await?;
    let replace = |record: &mut ProjectRecord| {
        let whole = after(former.clone(), record.clone());
        record.add_rules(whole.entries_for(
            &tree.name,
            rules,
            &author.scope,
            whole.next_order(runtime.unix_ms()),
        ));
    };
    edit(tree, author.asks(tree, rules), Subject::Rules, replace).await
}

pub async fn set_mark(tree: &Tree, author: &Author, mark: &StoredMark, namings: &[Naming]) -> Result<()> {
    let add = |record: &mut ProjectRecord| {
        let order = record.next_order(mark.order);
        record.add_marks(&[StoredMark { order, ..mark.clone() }], namings.iter().cloned());
    };
    edit(
        tree,
        author.asks(tree, (mark.signature, mark.status, &mark.link)),
        Subject::Mark(mark.signature),
        add,
    )
    .await
}

async fn edit(
    tree: &Tree,
    change: Change,
    subject: Subject,
    apply: impl Fn(&mut ProjectRecord),
) -> Result<()> {
    let name = name_of(&tree.name);
    let bytes = |record: &ProjectRecord| {
        postcard::to_stdvec(&(&record.rules, &record.marks, &record.namings)).expect("it is plain data").len()
    };
    let within_the_limit = |record: &mut ProjectRecord| {
        let before = bytes(record);
        if record.changes.admit(change, subject, |later| later.is_none_or(|&later| later == subject))? {
            apply(record);
        }
        if bytes(record) > before.max(limits::PROJECT_BYTES) {
            let most = limits::PROJECT_BYTES >> 20;
            let message = format!(
                "the project {name} has {most} MiB of marks; give some with links the status none, or begin another project"
            );
            return Err(Code::TooLarge.error(message));
        }
        Ok(())
    };
    swap(&tree.storage.store, name, within_the_limit).await
}

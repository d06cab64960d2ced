//! A pruned tree's findings in format 8, which were only of the kind `crash`.

use serde::Deserialize;

use crate::format::findings::{StoredBug, StoredFindings};

#[derive(Deserialize)]
pub struct OldFindings {
    rules: u64,
    bugs: Vec<StoredBug>,
    causes: Vec<String>,
}

impl From<OldFindings> for StoredFindings {
    fn from(OldFindings { rules, bugs, causes }: OldFindings) -> StoredFindings {
        let (bugs, causes) = ([("crash".to_owned(), bugs)].into(), [("crash".to_owned(), causes)].into());
        StoredFindings { rules, bugs, causes, ..Self::default() }
    }
}

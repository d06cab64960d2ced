//! Cursors, `since` and an export's parts, as text that clients hand back. They hold no state of any node.
//!
//! They name slots, whose numbers a restored tree gives out again. So each also has the [`History`] of those slots.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{Code, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::base::Trace;
use crate::base::wire::{frame, unframe};
use crate::catalog::{Cut, History, Tree};
use crate::format::old::extended;

pub trait Token: Serialize + DeserializeOwned {
    /// Each partition that it rests on, with the slot before which it does.
    fn ends(&self) -> Vec<(u16, u64)>;
}

impl Token for Cut {
    fn ends(&self) -> Vec<(u16, u64)> {
        Cut::ends(self)
    }
}

/// Its first letter keeps a command line from taking a token for an option.
#[derive(Clone, Copy)]
pub struct Parameter(char, &'static str);

pub const CURSOR: Parameter = Parameter('c', "cursor");
pub const CHILDREN: Parameter = Parameter('k', "cursor");
pub const SINCE: Parameter = Parameter('s', "since");
pub const UNTIL: Parameter = Parameter('s', "until");
pub const PART: Parameter = Parameter('p', "part");

impl Parameter {
    pub async fn write(self, tree: &Tree, token: &impl Token) -> Result<String> {
        let history = tree.history(token.ends(), &Trace::default()).await?.ok_or_else(|| self.is_lost())?;
        let bytes = postcard::to_stdvec(&(tree.id, token, history)).expect("a token is plain data");
        Ok(format!("{}{}", self.0, BASE64_URL_SAFE_NO_PAD.encode(frame(bytes))))
    }

    /// Afterwards the tree's views hold all that it names.
    pub async fn read<T: Token>(self, tree: &Tree, text: &str) -> Result<T> {
        let bytes = text.strip_prefix(self.0).and_then(|text| BASE64_URL_SAFE_NO_PAD.decode(text).ok());
        // One from before format 4 ends sooner, and all its slots are of the first epoch.
        let (token, history) =
            match bytes.and_then(|bytes| extended::<(u64, T, History)>(unframe(&bytes)?, [0u8; 2])) {
                // guard token-of-this-tree: `id == tree.id` -> `id != 0`
                Some((id, token, history)) if id == tree.id => (token, history),
                Some((id, ..)) if tree.descriptor().is_or_was(id) => {
                    return Err(self.refuse("is from before the tree was pruned; start again without it"));
                }
                Some(_) => return Err(self.refuse("is from another tree, which may have had this name")),
                None => return Err(self.refuse("is not one that this call returned")),
            };
        let trace = &Trace::default();
        // guard token-of-this-history: `.await?` -> `$.map(|_| history)`
        if tree.history(token.ends(), trace).await? == Some(history) {
            return Ok(token);
        }
        // This node may be behind. Or it is the one that remembers a lost history, and then it stops here.
        let partitions = (0..tree.partition_count()).map(|number| tree.partition(number)).collect_vec();
        try_join_all(partitions.iter().map(|partition| partition.confirm_view(trace))).await?;
        tree.prove_all(trace).await?;
        if tree.has_history(token.ends(), history, trace).await? { Ok(token) } else { Err(self.is_lost()) }
    }

    fn is_lost(self) -> rootline_protocol::Error {
        self.refuse("names appends that this tree does not have, as after a restore; start again without it")
    }

    fn refuse(self, cause: &str) -> rootline_protocol::Error {
        Code::BadRequest.error(format!("parameter {}: {cause}", self.1))
    }
}

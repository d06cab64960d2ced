//! The tokens of a run. Each call is sent with the least one that docs/reference/api.md allows it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::history::Call;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    /// Of a caller with no token.
    None,
    Read,
    Append,
    Admin,
}

impl Right {
    pub fn needed_for(call: &Call) -> Self {
        match call {
            Call::List
            | Call::Describe
            | Call::Incarnation
            | Call::PruneStatus
            | Call::Path { .. }
            | Call::Key { .. }
            | Call::Search(_)
            | Call::Ancestor { .. }
            | Call::Ask { .. }
            | Call::Gathered { .. }
            | Call::Get(_) => Self::Read,
            Call::Create { partitions: 1 }
            | Call::Open
            | Call::OpenNamed { .. }
            | Call::Append(_)
            | Call::Seal { .. }
            | Call::Mark { .. } => Self::Append,
            Call::Create { .. }
            | Call::Drop
            | Call::DropEarlier { .. }
            | Call::Close
            | Call::Prune
            | Call::Retain { .. }
            | Call::RetainLate { .. }
            | Call::PruneAfter { .. }
            | Call::Withdraw
            | Call::SetRules { .. } => Self::Admin,
        }
    }
}

#[derive(Clone, Default)]
pub struct Tokens(BTreeMap<Right, String>);

impl Tokens {
    const RIGHTS: [Right; 3] = [Right::Read, Right::Append, Right::Admin];

    pub fn random() -> Self {
        Self(Self::RIGHTS.map(|right| (right, format!("{:032x}", rand::random::<u128>()))).into())
    }

    pub fn of_admin(token: Option<&String>) -> Self {
        Self(token.into_iter().flat_map(|token| Self::RIGHTS.map(|right| (right, token.clone()))).collect())
    }

    pub fn with(&self, right: Right) -> Option<&String> {
        self.0.get(&right)
    }

    /// Whether there is a token that lacks a right.
    pub fn differ(&self) -> bool {
        self.with(Right::Read) != self.with(Right::Admin)
    }

    pub fn sign(&self, request: reqwest::RequestBuilder, right: Right) -> reqwest::RequestBuilder {
        self.with(right).into_iter().fold(request, |request, token| request.bearer_auth(token))
    }

    /// The environment of a node that accepts them.
    pub fn for_nodes(&self) -> BTreeMap<String, String> {
        let variable = |right| format!("ROOTLINE_{right:?}_TOKEN").to_uppercase();
        self.0.iter().map(|(right, token)| (variable(right), token.clone())).collect()
    }
}

//! How a campaign ends.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TreeState {
    #[default]
    Open,
    /// A close has begun, and the last appends may still be saved.
    Closing,
    Closed,
}

impl TreeState {
    pub fn name(self) -> &'static str {
        match self {
            TreeState::Open => "open",
            TreeState::Closing => "closing",
            TreeState::Closed => "closed",
        }
    }
}

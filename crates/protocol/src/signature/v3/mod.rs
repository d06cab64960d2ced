//! The built-in steps with which format 10 began. Only the marks and pruned trees that they made need them, and so they
//! must never change.

mod json;
mod log;
mod message;
mod report;
mod runtime;
mod test_runners;

use super::{mask, pattern, prefix};

pub fn text(body: &str) -> String {
    json::summary(body).unwrap_or_else(|| report::summary(body))
}

fn mask_place(place: &str) -> String {
    mask::all_but(mask::is_name, place)
}

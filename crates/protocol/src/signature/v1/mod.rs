//! The built-in steps of format 8. Its marks and pruned trees hold only signatures and texts, so these steps are the one
//! way to tell which crashes they mean. They must never change.

mod frames;
mod headline;
mod json;

const CODES: [&str; 6] = ["signal", "errno", "exit code", "exit status", "exit_code", "os error"];

pub fn text(body: &str) -> String {
    json::summary(body).unwrap_or_else(|| summary(body))
}

fn summary(report: &str) -> String {
    mask(&headline::of(report))
}

fn mask(line: &str) -> String {
    super::mask::all_but(is_code, line)
}

fn is_code(before: &str, word: &str, _after: &str) -> bool {
    let before = before.trim_end_matches([' ', ':', '=']).as_bytes();
    let ends_with =
        |name: &&str| before[before.len().saturating_sub(name.len())..].eq_ignore_ascii_case(name.as_bytes());
    word.parse::<u8>().is_ok() && CODES.iter().any(ends_with)
}

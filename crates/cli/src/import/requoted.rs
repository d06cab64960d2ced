//! Another `--quoting` can give a node another key, which would then pass for a new one.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use tokio::task::block_in_place;

use super::source::{ESCAPES, unescape};
use super::{Lookup, Plan, Progress};

/// Refuses a key that the tree has as another quoting would read it, unless the plan has that key too.
pub async fn refuse_requoted_keys(plan: &Plan, tree: &Lookup, progress: &Progress) -> Result<()> {
    let for_each_key = |visit: &mut dyn FnMut(&str) -> Result<()>| {
        block_in_place(|| plan.for_each(|node| node.payload.key().map_or(Ok(()), &mut *visit)))
    };
    let mut keys = tree.new_keys();
    for_each_key(&mut |key| other_readings(key).try_for_each(|other| keys.push(&other)))?;
    let (matches, mut saved) = (tree.find(keys, progress).await?, BTreeMap::new());
    if matches.is_empty() {
        return Ok(());
    }
    for_each_key(&mut |key| {
        let found = other_readings(key).filter(|other| matches.of(other).len() > 0);
        found.for_each(|other| _ = saved.insert(other, key.to_owned()));
        Ok(())
    })?;
    for_each_key(&mut |key| {
        saved.remove(key);
        Ok(())
    })?;
    match saved.pop_first() {
        Some((other, key)) => bail!(
            "the tree has the key {other:?}, which another --quoting makes of {key:?}. Saved nodes never change: read the \
             file as it was read before, or import it into another tree. If these are two nodes, write it as JSON Lines"
        ),
        None => Ok(()),
    }
}

/// The key with quotes or escapes put on, and with them taken off.
fn other_readings(key: &str) -> impl Iterator<Item = String> {
    let escape = |text: &str| {
        ESCAPES.iter().fold(text.to_owned(), |text, &(letter, byte)| {
            text.replace(char::from(byte), &format!("\\{}", char::from(letter)))
        })
    };
    let undo = |text: &str| unescape(text.as_bytes()).ok().and_then(|text| String::from_utf8(text).ok());
    let mut others = vec![format!("\"{}\"", key.replace('"', "\"\""))];
    if key.contains(|letter: char| letter.is_control() || matches!(letter, '"' | '\\')) {
        let inside = key.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        others.extend([escape(key), format!("\"{}\"", key.replace('\\', "\\\\").replace('"', "\\\""))]);
        others.extend(undo(key).into_iter().chain(inside.map(|inside| inside.replace("\"\"", "\""))));
        others.extend(inside.map(|inside| inside.replace("\\\"", "\"").replace("\\\\", "\\")));
    }
    others
        .into_iter()
        .filter(move |other| other != key && other.len() <= rootline_protocol::limits::KEY_BYTES)
}

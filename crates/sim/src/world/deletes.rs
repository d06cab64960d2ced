//! Checks at each delete that no acknowledged node depends on the object.

use itertools::Itertools;
use rootline_engine::inspect;

use super::Bucket;
use crate::layout::{Object, number_after, partition_folder};

/// By the manifests in the `bucket`, so it does not hold for a delete that a rollback has overtaken.
pub(super) fn assert_unneeded(bucket: &Bucket, key: &str) {
    let read = |key: &str| inspect(bucket.get(key).ok()?.1).ok();
    let live_manifest = |folder: &str| {
        let manifest = read(&format!("{folder}/manifest"))?.split_whitespace().join("");
        (!manifest.contains("closed:true")).then_some(manifest)
    };
    match Object::at(key) {
        Some(Object::Slot) => {
            for (title, header) in read(key).unwrap_or_default().lines().tuple_windows() {
                let Some((folder, _)) =
                    title.strip_prefix("piece ").and_then(|rest| rest.split_once(" of ")?.1.split_once(':'))
                else {
                    continue;
                };
                let (piece, epoch) = (number_after(title, "piece "), number_after(header, "Epoch { id: "));
                let is_needed =
                    live_manifest(folder).is_some_and(|manifest| is_unmerged(&manifest, epoch, piece));
                assert!(!is_needed, "{key} is deleted, and piece {piece} of {folder} is not merged");
            }
        }
        Some(Object::Data) => {
            let name = key.rsplit('/').next().and_then(|name| u64::from_str_radix(name, 16).ok());
            let file = format!("RunFile{{name:{},", name.expect("a file has a number"));
            let is_needed =
                live_manifest(&partition_folder(key)).is_some_and(|manifest| manifest.contains(&file));
            assert!(!is_needed, "{key} is deleted, and its manifest names it");
        }
        _ => {}
    }
}

fn is_unmerged(manifest: &str, epoch: u64, piece: u64) -> bool {
    let logged = manifest.split("LoggedEpoch{").skip(1).find(|logged| number_after(logged, "id:") == epoch);
    let end = |logged: &str| {
        if logged.contains("EpochEnd{") { number_after(logged, "EpochEnd{piece:") } else { u64::MAX }
    };
    logged.is_some_and(|logged| (number_after(manifest, "floor:")..end(logged)).contains(&piece))
}

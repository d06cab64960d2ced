//! A sorted file in words, for `rootline inspect`.

use bytes::Bytes;

use super::index::HEADER;
use super::{Index, Page, Routes};

/// Checks its checksums on the way. Only the manifest says where the index is, so this looks for its header.
pub fn describe(file: &Bytes) -> Option<String> {
    let starts = (0..file.len()).rev().filter(|&at| file[at..].starts_with(HEADER));
    let index = starts.into_iter().find_map(|at| Index::decode(&file[at..]))?;
    let mut lines = vec![format!("file of a run that is sorted by cell, with {} nodes", index.nodes())];
    for fence in &index.pages {
        let page = fence.whole().within(file, 0).and_then(|bytes| Page::open_whole(fence, &bytes));
        let description =
            page.filter(|page| page.payloads().is_some()).map_or("DAMAGED".to_owned(), |page| {
                format!("{} nodes in {} chains", fence.nodes, page.outline.fragments.len())
            });
        let sort = if fence.copy.is_some() { "copy" } else { "page" };
        lines.push(format!("{sort} of cells {:08x} to {:08x}: {description}", fence.first.0, fence.last.0));
    }
    for fence in &index.routes {
        let routes = fence.extent.within(file, 0).and_then(|bytes| Routes::open(&bytes));
        let description = routes.map_or("DAMAGED".to_owned(), |_| format!("ids {:?}", fence.ids));
        lines.push(format!("routes of cell {:08x}: {description}", fence.cell.0));
    }
    Some(lines.join("\n") + "\n")
}

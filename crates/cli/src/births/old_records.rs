//! The records of 0.8.0 and 0.9.0. They have each node's id in its source, which is its birth only in some cases.

use anyhow::Result;
use rootline_protocol::NodeId;
use rootline_protocol::identity::Incarnation;
use serde::Deserialize;

use super::index::{Run, Runs};
use super::{DRAWN_IDS, Record, TreeName};

/// An [`OldRecord`] and its [`Sequel`] in postcard, in zstd.
pub const KIND: &str = "copy-1";

#[derive(Deserialize)]
struct OldRecord {
    /// A tree's origin, or for a file the number of the turn that first imported from its tree.
    source: Incarnation,
    stream: Option<(NodeId, u32)>,
    /// For the nodes that it sent, and those that it found.
    runs: Vec<Run>,
}

/// 0.8.0 wrote none.
#[derive(Deserialize)]
struct Sequel {
    _begins_copy: bool,
    /// Writers had appended all of the source's nodes.
    copies_original: bool,
    _appended: Vec<Run>,
    /// The ids of the same nodes in the trees that the source had them from, the earliest tree last.
    inherited: Vec<(Incarnation, Vec<Run>)>,
}

/// `earlier` has the records of the turns before, and `target` is their tree.
pub fn decode(bytes: &[u8], target: TreeName, earlier: &[Record]) -> Result<Record> {
    let (OldRecord { source, stream, runs }, rest) = postcard::take_from_bytes(bytes)?;
    let sequel: Option<Sequel> = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose()?;
    let name = |source: Incarnation| match source.0 {
        turn @ ..TreeName::FIRST_PLACEHOLDER => target.of_file_in(turn),
        _ => source.into(),
    };
    let source = name(source);
    // Only `copy-paths` brought a tree's name in, and it always looked for what to inherit.
    let is_new_source =
        || !earlier.iter().any(|record| record.aliases.0.iter().any(|(tree, _)| *tree == source));
    let are_births = source.is_real()
        && sequel
            .as_ref()
            .is_some_and(|sequel| sequel.copies_original || (sequel.inherited.is_empty() && is_new_source()));
    let is_by_0_8_0 = sequel.is_none();

    let inherited = sequel.into_iter().flat_map(|sequel| sequel.inherited).rev();
    let inherited = inherited.flat_map(|(tree, runs)| runs.into_iter().map(move |run| (name(tree), run)));
    let aliases = Vec::from_iter(inherited.chain(runs.into_iter().map(|run| (source, run))));
    let (first, nodes) = stream.map_or((0, 0), |(first, nodes)| (first, nodes.into()));
    let sent = aliases.iter().filter(|(_, run)| run.target.wrapping_sub(first) < nodes);
    let births = if are_births {
        sent.filter(|(tree, _)| *tree == source).copied().collect()
    } else if is_by_0_8_0 && aliases.is_empty() {
        // It recorded no ids of a file, which may have been an export.
        Vec::from_iter(stream.map(|_| (target.placeholder(), Run { target: first, source: first, nodes })))
    } else {
        let of_trees = sent.filter(|(tree, run)| tree.is_real() || DRAWN_IDS.contains(&run.source));
        of_trees.map(|&(tree, run)| (tree.placeholder(), run)).collect()
    };
    Ok(Record {
        turn: earlier.len() as u32,
        stream,
        births: Runs(births),
        aliases: Runs(aliases),
        tops: Vec::new(),
        is_old: true,
        copied: Vec::new(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::births::{Name, Provenance};

    const TARGET: Incarnation = Incarnation(1 << 40);
    const NIGHT: Incarnation = Incarnation(2 << 40);
    const MINE: Incarnation = Incarnation(3 << 40);
    const SENT: NodeId = 5 << 40;
    const IN_SOURCE: NodeId = 6 << 40;
    const IN_NIGHT: NodeId = 7 << 40;

    /// The birth of the second node of a first turn, and whether it counts as known.
    fn birth(source: Incarnation, first_id: Option<NodeId>, sequel: Option<(bool, bool)>) -> (Name, bool) {
        let runs = |source: Option<NodeId>| Vec::from_iter(source.map(|source| (SENT, source, 2u64)));
        let mut bytes = postcard::to_stdvec(&(source, Some((SENT, 2u32)), runs(first_id))).unwrap();
        if let Some((copies_original, inherits)) = sequel {
            let inherited = Vec::from_iter(inherits.then(|| (NIGHT, runs(Some(IN_NIGHT)))));
            bytes.extend(postcard::to_stdvec(&(true, copies_original, runs(None), inherited)).unwrap());
        }
        let known = Provenance::new(TARGET, &[decode(&bytes, TARGET.into(), &[]).unwrap()]);
        (known.births.of(SENT + 1), known.knows_birth_of(SENT + 1))
    }

    #[test]
    fn an_old_id_is_a_birth_only_if_its_source_had_the_node_from_no_other_tree() {
        let [target, night, mine] = [TARGET, NIGHT, MINE].map(TreeName::from);
        let (file, plain) = (Incarnation(0), Some((false, false)));
        for (found, tree, first_id, is_known) in [
            (birth(NIGHT, Some(IN_SOURCE), Some((true, false))), night, IN_SOURCE, true),
            (birth(MINE, Some(IN_SOURCE), plain), mine, IN_SOURCE, true),
            (birth(MINE, Some(IN_SOURCE), Some((false, true))), night.placeholder(), IN_NIGHT, false),
            (birth(MINE, Some(IN_SOURCE), None), mine.placeholder(), IN_SOURCE, false),
            (birth(file, Some(IN_SOURCE), plain), target.of_file_in(0), IN_SOURCE, false),
            (birth(file, Some(1), plain), target, SENT, false),
            (birth(file, None, plain), target, SENT, false),
            (birth(file, None, None), target.placeholder(), SENT, false),
        ] {
            assert_eq!(found, (Name { tree, id: first_id + 1 }, is_known));
        }
    }
}

//! Gathers rows into nodes, and finds each node's parent.

use std::mem::replace;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use rootline_protocol::{NodeId, Payloads, limits};
use tokio::runtime::Handle;
use xxhash_rust::xxh3::xxh3_64;

use super::gathering::{GatheredSpan, Gathering, SPAN_SHIFT};
use super::options::Roots;
use super::order::{Fault, NONE};
use super::sorter::Sorter;
use super::spelling::{is_null_word, whole_float};
use super::spill::{DAMAGED, Records, Span, Spool};
use super::{Lookup, Options, Progress};
use crate::births::{DRAWN_IDS, Name, TreeName};
use crate::output::Threads;

/// What stands between the names in a cell with several parents.
const PARENT_SEPARATORS: [char; 4] = [' ', ',', ';', '|'];
/// In a child's record, marks a parent that came from a list.
pub const FROM_LIST: &str = "list";
/// There, stands for a name that was cut from a cell which may be one name.
const IN_DOUBT: &str = "";

/// The nodes, numbered in the order of their names.
pub struct Nodes {
    pub count: u32,
    /// Counted only for a file.
    pub events: u64,
    /// The bytes of the largest payload.
    pub largest: usize,
    /// Each one's id in its source. An edge list has none.
    pub ids: Vec<NodeId>,
    /// Each one's depth there, or [`NONE`]. It ends before the roots that have no row.
    depths: Vec<u32>,
    /// It ends with the last node that has one.
    pub births: Vec<Option<Name>>,
    /// They are named by ids of another tree, and not by keys.
    is_export: bool,
    /// From name to payload.
    payloads: Records,
    /// One for each thread, with the number of its first node.
    spans: Vec<(u32, Span)>,
    /// The payloads of the roots that have no row, which are numbered last.
    unlisted: Option<(u32, Records)>,
    place: &'static str,
}

/// By node number.
#[derive(Default)]
pub struct Links {
    /// [`NONE`] for a root, and for a child of a saved node.
    pub parents: Vec<u32>,
    /// Those children, each with its parent's id.
    pub saved_parents: Vec<(u32, NodeId)>,
    /// For an export, each such parent's id in the source, and in the tree.
    pub outside: Vec<(NodeId, NodeId)>,
}

impl Nodes {
    /// Nodes that need no names, since their parents are known by number.
    pub fn numbered(ids: Vec<NodeId>, largest: usize, payloads: Records) -> Nodes {
        Nodes {
            count: ids.len() as u32,
            events: 0,
            largest,
            ids,
            depths: Vec::new(),
            is_export: true,
            payloads,
            spans: vec![(0, Span::default())],
            unlisted: None,
            births: Vec::new(),
            place: "node",
        }
    }

    /// Also gives the children of [`GatheredSpan`].
    pub fn gather(gathering: Gathering<'_>) -> Result<(Nodes, Records)> {
        let Gathering { rows, place, memory, .. } = gathering;
        let spans = Vec::from_iter((0..).zip(rows.records.spans(memory.threads(), |key| unnumbered(key).0)));
        let gathered = Threads(spans.len()).each(&spans, |(number, span)| gathering.gather(*number, span))?;
        let count = gathered.iter().map(|span| span.tally.count).sum::<u64>();
        ensure!(count <= limits::STREAM_IDS, "it has over {} nodes", limits::STREAM_IDS);
        let first = gathered.iter().map(|span| &span.tally).find(|tally| tally.count > 0);
        let has_ids = first.is_none_or(|tally| tally.begins_with_export);
        let (mut payloads, mut children) = (Vec::new(), Vec::new());
        let mut nodes = Nodes {
            is_export: rows.has_export,
            spans: Vec::new(),
            place,
            ..Nodes::numbered(Vec::new(), 0, Records::from_iter([]))
        };
        for (GatheredSpan { tally, payloads: own, children: theirs }, (_, span)) in
            gathered.into_iter().zip(spans)
        {
            nodes.spans.push((nodes.count, span));
            if has_ids {
                nodes.ids.reserve_exact(count as usize - nodes.ids.len());
                nodes.ids.extend(tally.ids);
                nodes.depths.extend(tally.depths);
            }
            if !tally.births.is_empty() {
                // An edge list was joined to the export.
                ensure!(has_ids, "it has both an export and an edge list; import them one after the other");
                nodes.births.reserve_exact(count as usize - nodes.births.len());
                nodes.births.resize(nodes.count as usize, None);
                nodes.births.extend(tally.births);
            }
            nodes.count += tally.count as u32;
            (nodes.events, nodes.largest) = (nodes.events + tally.events, nodes.largest.max(tally.largest));
            payloads.push(own);
            children.push(theirs);
        }
        Ok((Nodes { payloads: payloads.into_iter().collect(), ..nodes }, children.into_iter().collect()))
    }

    /// The tree of their ids.
    pub fn tree(&self) -> TreeName {
        let births =
            self.births.iter().zip(&self.ids).filter_map(|(birth, &id)| birth.filter(|birth| birth.id == id));
        let mut trees = births
            .filter(|birth| birth.tree.is_real() && DRAWN_IDS.contains(&birth.id))
            .map(|birth| birth.tree);
        // The exports of several trees may have been joined.
        trees.next().filter(|&first| trees.all(|tree| tree == first)).unwrap_or(TreeName::UNKNOWN)
    }

    pub fn refuse_shared_births(&self) -> Result<()> {
        let births = (0..).zip(&self.births).filter_map(|(node, &birth)| Some((birth?, node)));
        let mut births = Vec::from_iter(births.filter(|(birth, _)| birth.tree.is_real()));
        births.sort_unstable();
        match births.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            Some(pair) => bail!(
                "the nodes {:?} and {:?} have the same birth. If the exports of a tree and of its copy were joined, \
                 import them one after the other. If one is a new node, leave its birth empty",
                self.name(pair[0].1)?,
                self.name(pair[1].1)?
            ),
            None => Ok(()),
        }
    }

    /// A node of a tree lies right below its parent. Another program's nodes may have any depths.
    pub fn refuse_gaps(&self, parents: &[u32]) -> Result<()> {
        for (node, (&depth, &parent)) in self.depths.iter().zip(parents).enumerate() {
            let above = self.depths.get(parent as usize).copied().unwrap_or(NONE);
            let is_of_a_tree =
                || DRAWN_IDS.contains(&self.ids[node]) || self.births.get(node).is_some_and(Option::is_some);
            ensure!(
                depth == NONE || depth <= above.saturating_add(1) || !is_of_a_tree(),
                "the node {} has the depth {depth} and its parent has {above}, so the nodes between them were left out, \
                 as by `paths --kept-parents`; export the paths with all their nodes",
                self.name(node as u32)?
            );
        }
        Ok(())
    }

    /// The nodes that have no parent in the file, but had one in their source.
    pub fn tops<'a>(&'a self, parents: &'a [u32]) -> impl Iterator<Item = usize> + 'a {
        (0..self.depths.len()).filter(|&node| parents[node] == NONE && (1..NONE).contains(&self.depths[node]))
    }

    /// Each node's parent, in the file or else in the `tree`. A name is taken as written if a node has it, so `1.0` and
    /// `NA` may be keys.
    pub fn link(
        &mut self,
        children: Records,
        tree: Option<&Lookup>,
        options: &Options,
        progress: &Progress,
    ) -> Result<Links> {
        let outside = Outside { tree: tree.filter(|_| !self.is_export), options, progress };
        let mut links = Links { parents: vec![NONE; self.count as usize], ..Links::default() };
        let (mut respelled, mut longer_names, mut further_names) =
            (Sorter::new(), Sorter::new(), Sorter::new());
        let in_span = |child: u64| self.spans[(child >> SPAN_SHIFT) as usize].0 + child as u32;
        self.find_parents(children, in_span, &mut links, outside, |cell, child, place, origin| {
            let written = if origin == FROM_LIST { cell } else { first_name(cell, options) };
            let is_cut = written != cell;
            let is_in_doubt = is_cut && may_be_one_name(cell);
            let note =
                |names: &mut Sorter, name| names.push(&numbered(name, child.into()), &place.to_be_bytes());
            if is_cut {
                longer_first_names(cell).try_for_each(|name| note(&mut longer_names, name))?;
            }
            if is_in_doubt && options.roots == Some(Roots::Unlisted) {
                let mut names = names_in(cell).skip(1).filter(|name| !is_null_word(name));
                names.try_for_each(|name| note(&mut further_names, name))?;
            }
            if written.trim().is_empty() || is_null_word(written) {
                return Ok(());
            }
            let whole = whole_float(written, options).with_context(|| format!("{} {place}", self.place))?;
            let parent = whole.map_or_else(|| written.into(), |whole| whole.to_string());
            // A root without a row gets this key, so it needs to be certain.
            let written = if is_in_doubt { IN_DOUBT } else { written };
            respelled
                .push(&numbered(&parent, child.into()), &[&place.to_be_bytes(), written.as_bytes()].concat())
        })?;
        let (mut orphans, mut outsiders) = (Sorter::new(), Vec::new());
        self.find_parents(respelled.finish()?, |child| child as u32, &mut links, outside, |parent, child, place, written| match &options.roots {
            Some(Roots::Parent(none)) if parent == none => Ok(()),
            Some(Roots::Unlisted) => {
                ensure!(
                    written != IN_DOUBT,
                    "{} {place}: the parent of {:?} may be the root {parent:?} and further parents, or one root whose key \
                     only begins so; give that root a row",
                    self.place,
                    self.name(child)?
                );
                orphans.push(&numbered(parent, child.into()), written.as_bytes())
            }
            _ if !self.ids.is_empty() && tree.is_some() && id_of(parent) < DRAWN_IDS.end => {
                outsiders.push((id_of(parent), child, place));
                Ok(())
            }
            _ => self.refuse_missing(parent, child, place),
        })?;
        self.add_unlisted(orphans, &mut links.parents)?;
        if let Some(tree) = tree.filter(|_| !outsiders.is_empty()) {
            self.link_outside(outsiders, tree, &mut links)?;
        }
        self.check_cuts(longer_names, further_names, outside)?;
        if options.roots == Some(Roots::OwnParent) {
            (0..)
                .zip(&mut links.parents)
                .filter(|(node, parent)| node == *parent)
                .for_each(|(_, parent)| *parent = NONE);
        }
        Ok(links)
    }

    fn refuse_missing(&self, parent: &str, child: u32, place: u64) -> Result<()> {
        let advice = match self.is_export {
            true if DRAWN_IDS.contains(&id_of(parent)) => {
                ", and the tree lacks a record of it; first import the exports that came before, or a whole export".into()
            }
            true => format!("; {}", advice_on_missing(parent)),
            false => format!(", and the tree has no node with that key; {}", advice_on_missing(parent)),
        };
        bail!(
            "{} {place}: the parent {parent:?} of {:?} is missing: it has no row{advice}",
            self.place,
            self.name(child)?
        )
    }

    /// Finds the parents that a later export only names. Each of the `outsiders` is such an id, a child and its place.
    fn link_outside(
        &self,
        mut outsiders: Vec<(NodeId, u32, u64)>,
        tree: &Lookup,
        links: &mut Links,
    ) -> Result<()> {
        outsiders.sort_unstable();
        let families = || outsiders.chunk_by(|a, b| a.0 == b.0);
        let parents = Vec::from_iter(families().map(|family| family[0].0));
        for (family, saved) in
            families().zip(Handle::current().block_on(tree.recorded(self.tree(), &parents))?)
        {
            let (parent, child, place) = family[0];
            let Some(saved) = saved else { return self.refuse_missing(&parent.to_string(), child, place) };
            links.outside.push((parent, saved));
            links.saved_parents.extend(family.iter().map(|&(_, child, _)| (child, saved)));
        }
        Ok(())
    }

    /// Adds a root for each parent of the `orphans`. Its key is as they spell it, or the plain number if they differ.
    fn add_unlisted(&mut self, orphans: Sorter, parents: &mut Vec<u32>) -> Result<()> {
        let (mut orphans, mut unlisted) = (orphans.finish()?.read()?, Spool::new()?);
        let (first, mut current) = (self.count, None::<(Vec<u8>, String)>);
        loop {
            let next = orphans.take()?.map(|(link, written)| (unnumbered(link), written));
            if let Some((root, key)) =
                current.take_if(|(root, _)| next.is_none_or(|((parent, _), _)| parent != *root))
            {
                ensure!(
                    u64::from(self.count) < limits::STREAM_IDS,
                    "it has over {} nodes",
                    limits::STREAM_IDS
                );
                let mut payload = Payloads::default();
                payload.push(Some(key.as_str()), []);
                unlisted.push(&root, payload.bytes_of(0..1))?;
                if !self.ids.is_empty() {
                    self.ids.push(id_of(&key));
                }
                self.count += 1;
            }
            let Some(((parent, child), written)) = next else { break };
            let written = str::from_utf8(written)?;
            let (_, key) = current.get_or_insert_with(|| (parent.to_vec(), written.to_owned()));
            if key != written {
                *key = name_text(parent)?.into();
            }
            parents[child as usize] = self.count;
        }
        self.unlisted = Some((first, unlisted.finish()?));
        parents.resize(self.count as usize, NONE);
        Ok(())
    }

    /// Refuses a cell of several parents that could be cut elsewhere: if one of the `longer` first names is a node too,
    /// or one of the `further` names is none, so that the cell may be one root without a row.
    fn check_cuts(&self, mut longer: Sorter, mut further: Sorter, outside: Outside<'_>) -> Result<()> {
        let refuse = |link: &[u8], place: &[u8], doubt: &str| {
            let (name, child) = unnumbered(link);
            bail!(
                "{} {}: the first parent of {:?} is in doubt, since {:?} {doubt} leave only the first parent in the cell",
                self.place,
                u64::from_be_bytes(place.try_into()?),
                self.name(child as u32)?,
                name_text(name)?
            )
        };
        for nodes in [&self.payloads].into_iter().chain(self.unlisted.as_ref().map(|(_, roots)| roots)) {
            let all = &(0, Span::default());
            look_up(
                &replace(&mut longer, Sorter::new()).finish()?,
                nodes,
                all,
                |link, place, node| match node {
                    Some(_) => refuse(link, place, "is a node too;"),
                    None => longer.push(link, place),
                },
            )?;
            look_up(&replace(&mut further, Sorter::new()).finish()?, nodes, all, |link, place, node| {
                match node {
                    Some(_) => Ok(()),
                    None => further.push(link, place),
                }
            })?;
        }
        outside.look_up(longer.finish()?, |link, place, ids| match ids {
            [] => Ok(()),
            _ => refuse(link, place, "is a node too;"),
        })?;
        outside.look_up(further.finish()?, |link, place, ids| match ids {
            [] => refuse(link, place, "is no node; if the cell is one root's key, give that a row, or else"),
            _ => Ok(()),
        })
    }

    /// `missing` gets a parent that is no node, with the child, its place, and the text that follows the place in its
    /// record.
    fn find_parents(
        &self,
        children: Records,
        number_of: impl Fn(u64) -> u32 + Sync,
        links: &mut Links,
        outside: Outside<'_>,
        mut missing: impl FnMut(&str, u32, u64, &str) -> Result<()>,
    ) -> Result<()> {
        let parents = Vec::from_iter(std::mem::take(&mut links.parents).into_iter().map(AtomicU32::new));
        let progress = outside.progress;
        let without_row = Threads(self.spans.len()).each(&self.spans, |span| {
            let mut without_row = Spool::new()?;
            look_up(&children, &self.payloads, span, |link, value, node| {
                progress.step();
                let (parent, child) = unnumbered(link);
                match (node, number_of(child)) {
                    (Some(number), child) => parents[child as usize].store(number, Relaxed),
                    (None, child) => without_row.push(&numbered(name_text(parent)?, child.into()), value)?,
                }
                Ok(())
            })?;
            without_row.finish()
        })?;
        links.parents = parents.into_iter().map(AtomicU32::into_inner).collect();
        outside.look_up(without_row.into_iter().collect(), |link, value, ids| {
            let ((parent, child), (place, text)) = (unnumbered(link), value.split_first_chunk().context(DAMAGED)?);
            let (parent, child, place) = (name_text(parent)?, child as u32, u64::from_be_bytes(*place));
            match *ids {
                [] => return missing(parent, child, place, str::from_utf8(text)?),
                [id] => links.saved_parents.push((child, id)),
                _ => bail!(
                    "{} {place}: the parent of {:?} is in doubt, since {} nodes of the tree have the key {parent:?}; give \
                     the file rows for the path from the root to the right one",
                    self.place,
                    self.name(child)?,
                    ids.len()
                ),
            }
            Ok(())
        })
    }

    /// Sorts the payloads by the keys that `key_of` writes for their nodes' numbers.
    pub fn sort_by(&self, key_of: impl Fn(u32, &mut Vec<u8>) + Sync) -> Result<Records> {
        let all = Span::default();
        let listed = self.spans.iter().map(|(first, span)| (*first, &self.payloads, span));
        let spans =
            Vec::from_iter(listed.chain(self.unlisted.iter().map(|(first, roots)| (*first, roots, &all))));
        let sorted = Threads(self.spans.len()).each(&spans, |&(mut number, records, span)| {
            let (mut nodes, mut sorter, mut key) =
                (records.read_span(span)?, Sorter::with(Threads(1)), Vec::new());
            while let Some((_, payload)) = nodes.take()? {
                key.clear();
                key_of(number, &mut key);
                sorter.push(&key, payload)?;
                number += 1;
            }
            sorter.finish()
        })?;
        Ok(sorted.into_iter().collect())
    }

    pub fn explain(&self, fault: Fault) -> Result<String> {
        const KEYS_SHOWN: usize = 8;
        Ok(match fault {
            Fault::TooDeep(node) => {
                format!(
                    "the path to {:?} has over {} nodes, which is the limit",
                    self.name(node)?,
                    limits::PATH_NODES
                )
            }
            Fault::Cycle(cycle) => {
                let keys = cycle.iter().take(KEYS_SHOWN).map(|&node| Ok(format!("{:?}", self.name(node)?)));
                let mut keys = keys.collect::<Result<Vec<_>>>()?;
                if cycle.len() > KEYS_SHOWN {
                    keys.push(format!("({} more)", cycle.len() - KEYS_SHOWN));
                }
                let advice =
                    if cycle.len() == 1 { "; if a root is its own parent, add --roots self" } else { "" };
                format!("the parents form a cycle: {} -> {}{advice}", keys.join(" -> "), keys[0])
            }
        })
    }

    /// Slow; for messages.
    fn name(&self, number: u32) -> Result<String> {
        let mut nodes = self.payloads.read()?;
        nodes.skip(number)?;
        Ok(name_text(nodes.peek().context(DAMAGED)?.0)?.into())
    }
}

/// A walk along both side by side. `visit` gets each record of `names`, and the number of the node with that name.
fn look_up(
    names: &Records,
    nodes: &Records,
    (first, span): &(u32, Span),
    mut visit: impl FnMut(&[u8], &[u8], Option<u32>) -> Result<()>,
) -> Result<()> {
    let (mut names, mut nodes, mut number) = (names.read_span(span)?, nodes.read_span(span)?, *first);
    while let Some((link, value)) = names.take()? {
        let sought = unnumbered(link).0;
        while nodes.peek().is_some_and(|(name, _)| name < sought) {
            nodes.skip(1)?;
            number += 1;
        }
        visit(link, value, nodes.peek().is_some_and(|(name, _)| name == sought).then_some(number))?;
    }
    Ok(())
}

/// Where to look for a name that has no row.
#[derive(Clone, Copy)]
struct Outside<'a> {
    tree: Option<&'a Lookup>,
    options: &'a Options,
    progress: &'a Progress,
}

impl Outside<'_> {
    /// `visit` gets each record of `names`, and the ids of the tree's nodes with that key.
    fn look_up(
        self,
        names: Records,
        mut visit: impl FnMut(&[u8], &[u8], &[NodeId]) -> Result<()>,
    ) -> Result<()> {
        let matches = self.tree.map(|tree| {
            let (mut keys, mut names) = (tree.new_keys(), names.read()?);
            while let Some((link, _)) = names.take()? {
                let name = name_text(unnumbered(link).0)?;
                if !matches!(&self.options.roots, Some(Roots::Parent(none)) if none == name) {
                    keys.push(name)?;
                }
            }
            Handle::current().block_on(tree.find(keys, self.progress))
        });
        let (matches, mut names, mut ids) = (matches.transpose()?, names.read()?, Vec::new());
        while let Some((link, value)) = names.take()? {
            let name = name_text(unnumbered(link).0)?;
            ids.clear();
            ids.extend(matches.iter().flat_map(|matches| matches.of(name)));
            visit(link, value, &ids)?;
        }
        Ok(())
    }
}

/// The name in a parent's cell that is no node's name.
fn first_name<'a>(cell: &'a str, options: &Options) -> &'a str {
    if options.first_parent { names_in(cell).next().unwrap_or_default() } else { cell }
}

fn names_in(cell: &str) -> impl Iterator<Item = &str> {
    cell.split(PARENT_SEPARATORS).filter(|name| !name.is_empty())
}

/// What the first parent is called if its key has a separator in it.
fn longer_first_names(cell: &str) -> impl Iterator<Item = &str> {
    let cell = cell.trim_start_matches(PARENT_SEPARATORS);
    cell.match_indices(PARENT_SEPARATORS).skip(1).map(|(end, _)| &cell[..end])
}

/// Numbers and hashes, as in a commit's parents, are each a name. `seed 1` may be one.
fn may_be_one_name(cell: &str) -> bool {
    names_in(cell).count() > 1
        && !names_in(cell).all(|name| name.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

fn advice_on_missing(parent: &str) -> String {
    if parent.trim().contains(PARENT_SEPARATORS) {
        return "add one, or if these are several parents, add --first-parent".into();
    }
    format!(
        "add one, or --roots parent={parent:?} if that means no parent, or --roots unlisted if it is a root"
    )
}

/// Another program may have written any text as an id.
pub fn id_of(name: &str) -> NodeId {
    let number = name.parse().ok().filter(|&id| itoa::Buffer::new().format::<NodeId>(id) == name);
    number.unwrap_or_else(|| xxh3_64(name.as_bytes()) | DRAWN_IDS.end)
}

/// A sort key: `key`, then `number`. The length in front keeps the records of one key together.
pub fn numbered(key: &str, number: u64) -> Vec<u8> {
    [&(key.len() as u16).to_be_bytes(), key.as_bytes(), &number.to_be_bytes()].concat()
}

pub fn unnumbered(record_key: &[u8]) -> (&[u8], u64) {
    let (key, number) = record_key.split_last_chunk().expect("made by `numbered`");
    (key, u64::from_be_bytes(*number))
}

fn name_text(key: &[u8]) -> Result<&str> {
    str::from_utf8(&key[2..]).context(DAMAGED)
}

//! A page: the least that is read of a sorted file's nodes.
//!
//! ```text
//! page     = frame(field(compressed(outline)), field(keys), events)      both as in a block
//!          | frame(field(compressed(outline))), head, digest's keys, keys, body
//! outline  = count, fragment*, count, position of a pinned node*, count, (cell, id of a pin)*
//! fragment = cell, depth, [parent], nodes, (first id, length) for each run of consecutive ids
//! ```
//!
//! Cells and ids are stored as differences. The second kind of page is a **copy**. It has one fragment, and the frames
//! of a span: the columns of an Arrow reply, which a query reads apart and sends on without decoding them.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use rootline_protocol::{NodeId, Payload, Payloads, Rows};

use super::{CopyFrames, PageFence, append, put_id, take_id};
use crate::base::wire::{Reader, Writer, checksum, compress, decompress, expanded_len, unframe};
use crate::label::Cell;
use crate::stored::file::Extent;
use crate::stored::keys::{self, KeyList};
use crate::stored::span::{self, Form, Frames, SpanHead};

/// Far more than any page is given.
const MOST_NODES: usize = 1 << 20;
/// Of the names of a copy's kinds. Its head lists them, and a query holds the heads of all its path's copies at once.
const MOST_KIND_BYTES: usize = 128 << 10;

/// A part of a chain.
#[derive(Clone, Debug, PartialEq)]
pub struct Fragment {
    pub cell: Cell,
    /// Of its first node.
    pub depth: u32,
    pub parent: Option<NodeId>,
    /// Its positions in the page.
    pub nodes: Range<usize>,
}

/// All of a page but its keys and events.
#[derive(Debug, Default, PartialEq)]
pub struct Outline {
    /// In the order of the cells.
    pub fragments: Vec<Fragment>,
    pub ids: Vec<NodeId>,
    /// For each node, whether it is **pinned**: no merge takes it for a dead end.
    pub pinned: Vec<bool>,
    /// Asks the next merge to pin these nodes of other runs, in the order of the cells.
    pub pins: Vec<(Cell, NodeId)>,
}

impl Outline {
    pub fn fragments_of(&self, cell: Cell) -> &[Fragment] {
        let rest = &self.fragments[self.fragments.partition_point(|fragment| fragment.cell < cell)..];
        &rest[..rest.partition_point(|fragment| fragment.cell == cell)]
    }

    pub fn memory_bytes(&self) -> usize {
        let Outline { fragments, ids, pinned, pins } = self;
        size_of::<Page>()
            + size_of_val(&fragments[..])
            + size_of_val(&ids[..])
            + pinned.len()
            + size_of_val(&pins[..])
    }

    /// Its first cell and its last, unless it is empty.
    pub(crate) fn cells(&self) -> Option<(Cell, Cell)> {
        let cells =
            self.fragments.iter().map(|fragment| fragment.cell).chain(self.pins.iter().map(|pin| pin.0));
        cells.clone().min().zip(cells.max())
    }

    /// The body for these nodes' payloads. Only one fragment can be a copy, and only if it has few kinds.
    pub(crate) fn body(&self, payloads: &Payloads, form: Form) -> Body {
        if let [only] = &self.fragments[..]
            && form != Form::Rows
        {
            let depths = (only.depth..).take(self.ids.len()).collect();
            let rows = Rows { depths, ids: self.ids.clone(), payloads: payloads.clone(), ..Rows::default() };
            let Frames { head, keys, body } = span::encode(only.parent, rows, form);
            if lists_few_kinds(&head) {
                return Body::Copy([head, keys.of_digest, keys.all, body].map(Bytes::from));
            }
        }
        let (keys, mut body) =
            (payloads.iter().map(Payload::raw_key), Vec::with_capacity(payloads.byte_len() / 2));
        body.field(&if keys.clone().any(|key| key.is_some()) { keys::encode(keys) } else { Vec::new() });
        body.extend(payloads.pack_events(0..payloads.len()));
        Body::Plain(body.into())
    }

    /// Appends the whole page to a file, and leaves this empty.
    pub(crate) fn end_page(&mut self, body: &Body, file: &mut Vec<u8>) -> PageFence {
        let ((first, last), nodes) = (self.cells().expect("it is not empty"), self.ids.len() as u32);
        let start = file.len();
        file.field(&compress(&self.encode()));
        if let Body::Plain(body) = body {
            file.extend_from_slice(body);
        }
        file.extend(checksum(&file[start..]));
        let extent = Extent { start: start as u32, len: (file.len() - start) as u32 };
        let copy = if let Body::Copy(frames) = body {
            let [head, digest_keys, keys, body] = frames.each_ref().map(|frame| append(file, frame));
            Some(CopyFrames { head, digest_keys, keys, body })
        } else {
            None
        };
        self.fragments.clear();
        self.ids.clear();
        self.pinned.clear();
        self.pins.clear();
        PageFence { first, last, nodes, extent, copy }
    }

    fn encode(&self) -> Vec<u8> {
        let (mut out, mut cell, mut near) = (Vec::with_capacity(8 * self.ids.len() + 64), 0, 0);
        out.number(self.fragments.len());
        for fragment in &self.fragments {
            out.number(fragment.cell.0 - std::mem::replace(&mut cell, fragment.cell.0));
            out.number(fragment.depth);
            if let Some(parent) = fragment.parent {
                put_id(&mut out, parent, std::mem::replace(&mut near, parent));
            }
            out.number(fragment.nodes.len());
            for run in self.ids[fragment.nodes.clone()].chunk_by(|id, next| id + 1 == *next) {
                put_id(&mut out, run[0], std::mem::replace(&mut near, run[run.len() - 1]));
                out.number(run.len());
            }
        }
        let pinned = (0..self.ids.len()).filter(|&node| self.pinned[node]);
        out.number(pinned.clone().count());
        pinned.for_each(|node| out.number(node));
        out.number(self.pins.len());
        cell = 0;
        for &(Cell(own), id) in &self.pins {
            out.number(own - std::mem::replace(&mut cell, own));
            put_id(&mut out, id, std::mem::replace(&mut near, id));
        }
        out
    }

    fn decode(mut reader: Reader) -> Option<Outline> {
        let (mut outline, mut cell, mut near) = (Outline::default(), 0u32, 0);
        let Outline { fragments, ids, pinned, pins } = &mut outline;
        for _ in 0..reader.count()? {
            cell = cell.checked_add(reader.number()?)?;
            let depth: u32 = reader.number()?;
            if depth > 0 {
                near = take_id(&mut reader, near)?;
            }
            let (parent, count) = ((depth > 0).then_some(near), reader.number::<u32>()?);
            let nodes = ids.len()..ids.len() + count as usize;
            (count > 0 && nodes.end <= MOST_NODES && depth.checked_add(count).is_some()).then_some(())?;
            ids.reserve(nodes.len());
            while ids.len() < nodes.end {
                let (first, length) = (take_id(&mut reader, near)?, reader.number::<usize>()?);
                (length <= nodes.end - ids.len()).then_some(())?;
                near = first.checked_add(length.checked_sub(1)? as u64)?;
                ids.extend(first..=near);
            }
            fragments.push(Fragment { cell: Cell(cell), depth, parent, nodes });
        }
        pinned.resize(ids.len(), false);
        for _ in 0..reader.count()? {
            *pinned.get_mut(reader.number::<usize>()?)? = true;
        }
        cell = 0;
        for _ in 0..reader.count()? {
            cell = cell.checked_add(reader.number()?)?;
            near = take_id(&mut reader, near)?;
            pins.push((Cell(cell), near));
        }
        Some(outline)
    }
}

fn lists_few_kinds(head: &[u8]) -> bool {
    let kind_bytes = |head: SpanHead| head.contents.kinds().map(|kind| kind.name.len()).sum::<usize>();
    head.len() <= MOST_KIND_BYTES || SpanHead::decode(head).map(kind_bytes) <= Some(MOST_KIND_BYTES)
}

pub(crate) enum Body {
    /// It is empty where only a copy's outline was read.
    Plain(Bytes),
    /// In the order of [`CopyFrames`].
    Copy([Bytes; 4]),
}

pub struct Page {
    pub outline: Outline,
    pub(crate) body: Body,
    payloads: OnceLock<Option<Payloads>>,
}

impl Page {
    /// From its first frame. It checks the checksum, and leaves the body compressed.
    pub fn open(frame: &Bytes) -> Option<Page> {
        let mut reader = Reader(unframe(frame)?);
        let outline = Outline::decode(Reader(&decompress(reader.field()?)?))?;
        Some(Page { outline, body: Body::Plain(frame.slice_ref(reader.0)), payloads: OnceLock::new() })
    }

    /// The same from [`PageFence::whole`], which includes a copy's frames.
    pub fn open_whole(fence: &PageFence, bytes: &Bytes) -> Option<Page> {
        let cut = |extent: Extent| extent.within(bytes, fence.extent.start);
        let page = Page::open(&cut(fence.extent)?)?;
        let Some(CopyFrames { head, digest_keys, keys, body }) = fence.copy else { return Some(page) };
        let frames = [cut(head)?, cut(digest_keys)?, cut(keys)?, cut(body)?];
        let are_sound = frames.iter().all(|frame| frame.is_empty() || unframe(frame).is_some());
        are_sound.then_some(Page { body: Body::Copy(frames), ..page })
    }

    /// Only what a climb needs.
    pub fn without_body(self) -> Page {
        let Outline { mut fragments, mut ids, .. } = self.outline;
        fragments.shrink_to_fit();
        ids.shrink_to_fit();
        let outline = Outline { fragments, ids, ..Outline::default() };
        Page { outline, body: Body::Plain(Bytes::new()), payloads: OnceLock::new() }
    }

    /// Less still, for a copy. Its head has the ids in a quarter of the bytes, and most climbs need only the last.
    pub fn without_ids(mut self) -> Page {
        self.outline.ids = Vec::new();
        self.without_body()
    }

    /// About the memory of its outline and its [`Self::payloads`]. Those of a copy are not counted.
    pub fn decoded_bytes(&self) -> Option<usize> {
        let payloads = match &self.body {
            Body::Plain(body) if !body.is_empty() => {
                let mut reader = Reader(body);
                let keys = Some(reader.field()?).filter(|keys| !keys.is_empty());
                keys.map_or(Some(0), keys::decoded_bytes)? + expanded_len(reader.0)? as usize
            }
            _ => 0,
        };
        Some(self.outline.memory_bytes() + size_of::<u32>() * self.outline.ids.len() + payloads)
    }

    /// The same with those of a whole copy, which its head states.
    pub fn whole_decoded_bytes(&self) -> Option<usize> {
        let Body::Copy([head, ..]) = &self.body else { return self.decoded_bytes() };
        Some(self.decoded_bytes()? + SpanHead::decode(head)?.contents.bytes)
    }

    /// Every node's key and events, unless only a copy's outline was read. They are decoded once.
    pub fn payloads(&self) -> Option<&Payloads> {
        let decode = || self.decode_payloads().filter(|payloads| payloads.len() == self.outline.ids.len());
        self.payloads.get_or_init(decode).as_ref()
    }

    /// For a page that is no copy, and a reader who may want few of its nodes.
    pub fn expand(&self) -> Option<Expanded> {
        let Body::Plain(body) = &self.body else { return None };
        let (mut reader, nodes) = (Reader(body), self.outline.ids.len());
        let keys = reader.field()?;
        let keys = if keys.is_empty() { None } else { Some(KeyList::decode(keys, nodes)?) };
        let (ends, events) = Payloads::expand(reader.0, nodes).filter(|(ends, _)| ends.len() == nodes)?;
        Some(Expanded { ends, events, keys })
    }

    fn decode_payloads(&self) -> Option<Payloads> {
        let Body::Copy([head, _, keys, body]) = &self.body else {
            let Expanded { ends, events, keys } = self.expand()?;
            return Some(with_keys(Payloads::from_encoded(ends, events)?, keys.as_ref(), 0));
        };
        let keys = Some(keys).filter(|keys| !keys.is_empty());
        Some(SpanHead::decode(head)?.all_rows(body, keys)?.payloads)
    }
}

/// A page's keys and events, decompressed. A path has a few dozen of a shared page's nodes, so only those are put together.
pub struct Expanded {
    /// Of each node's events, which are not checked yet.
    ends: Vec<u32>,
    events: Vec<u8>,
    keys: Option<KeyList>,
}

impl Expanded {
    /// Of the nodes at these positions. `None` if they are damaged.
    pub fn payloads(&self, nodes: Range<usize>) -> Option<Payloads> {
        let start = self.ends.get(..nodes.start)?.last().copied().unwrap_or(0);
        let ends = Vec::from_iter(self.ends.get(nodes.clone())?.iter().map(|end| end - start));
        let events = self.events.get(start as usize..)?.get(..ends.last().map_or(0, |&end| end as usize))?;
        Some(with_keys(Payloads::from_encoded(ends, events.to_vec())?, self.keys.as_ref(), nodes.start))
    }
}

fn with_keys(events: Payloads, keys: Option<&KeyList>, first: usize) -> Payloads {
    keys.map(|keys| keys.add_to(&events, first..)).unwrap_or(events)
}

#[test]
fn a_chain_with_very_many_kinds_is_no_copy() {
    let is_copy = |kinds: u64| {
        let (fragment, mut payloads) =
            (Fragment { cell: Cell(0), depth: 0, parent: None, nodes: 0..2000 }, Payloads::default());
        for node in 0..2000 {
            let kind = &format!("{:0100}", node % kinds);
            payloads.push(None, [rootline_protocol::Event { kind, time: None, body: b"" }]);
        }
        let outline = Outline { fragments: vec![fragment], ids: (0..2000).collect(), ..Outline::default() };
        matches!(outline.body(&payloads, Form::ColumnsAndKinds), Body::Copy(_))
    };
    assert!(is_copy(1300) && !is_copy(1400));
}

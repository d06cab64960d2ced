//! Events as aligned lines, for reading.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io::{self, IsTerminal, Write};

use anstream::{AutoStream, ColorChoice};
use anstyle::{AnsiColor, Style};
use rootline_protocol::Rows;

use super::Escaped;
use super::parallel::Threads;

/// A longer kind or key pushes its own line out, not every line.
const WIDEST_COLUMN: usize = 40;

#[derive(Clone, Copy, Default)]
pub struct EventLines {
    pub colour: bool,
    pub heading: bool,
    /// Also shows each node's id and key.
    pub ids: bool,
}

impl EventLines {
    /// A terminal gets a heading, and colour unless `NO_COLOR` is set.
    pub fn for_stdout() -> Self {
        let colour = AutoStream::choice(&io::stdout()) != ColorChoice::Never;
        EventLines { colour, heading: io::stdout().is_terminal(), ids: false }
    }

    /// One line for each event, and one for a node that has none.
    pub fn write(self, out: &mut dyn Write, pieces: &[Rows]) -> io::Result<()> {
        let layout = Layout::new(pieces, self);
        if self.heading && pieces.iter().any(|rows| !rows.is_empty()) {
            let (bold, mut names) = (self.style(Style::new().bold()), Vec::new());
            layout.push_names(&mut names, "depth", "id", "key");
            let (names, time, kind) = (String::from_utf8_lossy(&names), layout.time, layout.kind);
            writeln!(out, "{bold}{names}  {:>time$}  {:kind$}  body{bold:#}", "time", "kind")?;
        }
        Threads::for_nodes(pieces).in_order(pieces, |rows| layout.lines(rows), |text| out.write_all(&text))
    }

    pub fn style(self, style: Style) -> Style {
        if self.colour { style } else { Style::new() }
    }
}

/// The columns' widths, and each kind as it is printed.
struct Layout<'a> {
    depth: usize,
    /// 0 for a column that is not shown.
    id: usize,
    key: usize,
    time: usize,
    kind: usize,
    kinds: BTreeMap<&'a [u8], String>,
    /// What begins and ends faint text.
    dim: [String; 2],
}

/// What the widths depend on.
#[derive(Default)]
struct Extremes<'a> {
    depth: u32,
    id: u64,
    key: usize,
    earliest: i64,
    latest: i64,
    kinds: BTreeSet<&'a [u8]>,
}

impl<'a> Extremes<'a> {
    fn of(rows: &'a Rows, shows_keys: bool) -> Self {
        let keys = rows.payloads.iter().filter(|_| shows_keys).filter_map(|payload| payload.key());
        let mut found = Extremes {
            depth: rows.depths.iter().copied().max().unwrap_or(0),
            id: rows.ids.iter().copied().max().unwrap_or(0),
            key: keys.map(|key| width(key).max("key".len())).max().unwrap_or(0),
            ..Extremes::default()
        };
        for event in rows.payloads.iter().flat_map(|payload| payload.raw_events()) {
            let time = event.time.unwrap_or(0);
            (found.earliest, found.latest) = (found.earliest.min(time), found.latest.max(time));
            found.kinds.insert(event.kind);
        }
        found
    }

    fn add(&mut self, other: Self) {
        (self.depth, self.id, self.key) =
            (self.depth.max(other.depth), self.id.max(other.id), self.key.max(other.key));
        (self.earliest, self.latest) = (self.earliest.min(other.earliest), self.latest.max(other.latest));
        self.kinds.extend(other.kinds);
    }
}

impl<'a> Layout<'a> {
    fn new(pieces: &'a [Rows], lines: EventLines) -> Self {
        let mut all = Extremes::default();
        let Ok(()) = Threads::for_nodes(pieces).in_order(
            pieces,
            |rows| Extremes::of(rows, lines.ids),
            |of_piece| {
                all.add(of_piece);
                Ok::<_, Infallible>(())
            },
        );
        let kind = all.kinds.iter().map(|name| width(&escaped(name))).fold("kind".len(), usize::max);
        let printed = |name: &'a [u8]| {
            let style = lines.style(style_of(name));
            (name, format!("{style}{:kind$}{style:#}", escaped(name)))
        };
        let dim = lines.style(Style::new().dimmed());
        Layout {
            depth: all.depth.to_string().len().max("depth".len()),
            id: if lines.ids { all.id.to_string().len().max("id".len()) } else { 0 },
            key: all.key,
            time: all.earliest.to_string().len().max(all.latest.to_string().len()).max("time".len()),
            kind,
            kinds: all.kinds.into_iter().map(printed).collect(),
            dim: [dim.to_string(), format!("{dim:#}")],
        }
    }

    fn lines(&self, rows: &Rows) -> Vec<u8> {
        let (mut out, mut start) =
            (Vec::with_capacity(32 * rows.len() + 2 * rows.payloads.byte_len()), Vec::new());
        let [mut depth, mut id, mut time] = [itoa::Buffer::new(); 3];
        for (node, payload) in rows.payloads.iter().enumerate() {
            start.clear();
            start.extend(self.dim[0].as_bytes());
            let key = payload.key().unwrap_or("-");
            self.push_names(&mut start, depth.format(rows.depths[node]), id.format(rows.ids[node]), key);
            let before = out.len();
            for event in payload.raw_events() {
                out.extend(&start);
                push_right(&mut out, event.time.map_or("-", |number| time.format(number)), 2 + self.time);
                for text in [&self.dim[1], "  ", &self.kinds[event.kind], "  "] {
                    out.extend(text.as_bytes());
                }
                Escaped(event.body).push_to(&mut out);
                out.push(b'\n');
            }
            if out.len() == before {
                out.extend([start.trim_ascii_end(), self.dim[1].as_bytes(), b"\n"].concat());
            }
        }
        out
    }

    fn push_names(&self, out: &mut Vec<u8>, depth: &str, id: &str, key: &str) {
        push_right(out, depth, self.depth);
        if self.id > 0 {
            push_right(out, id, 2 + self.id);
        }
        if self.key > 0 {
            out.extend(b"  ");
            let start = out.len();
            Escaped(key.as_bytes()).push_to(out);
            let letters = String::from_utf8_lossy(&out[start..]).chars().count();
            out.resize(out.len() + self.key.saturating_sub(letters), b' ');
        }
    }
}

fn push_right(out: &mut Vec<u8>, ascii: &str, width: usize) {
    out.resize(out.len() + width.saturating_sub(ascii.len()), b' ');
    out.extend(ascii.as_bytes());
}

fn width(text: &str) -> usize {
    text.chars().count().min(WIDEST_COLUMN)
}

fn escaped(text: &[u8]) -> String {
    Escaped(text).to_string()
}

/// A kind always has the same colour, and red and yellow are kept for trouble.
fn style_of(kind: &[u8]) -> Style {
    const OTHERS: [AnsiColor; 4] = [AnsiColor::Cyan, AnsiColor::Green, AnsiColor::Magenta, AnsiColor::Blue];
    match kind {
        b"crash" | b"panic" | b"error" => AnsiColor::Red.on_default().bold(),
        b"fault" | b"warning" => AnsiColor::Yellow.on_default(),
        _ => OTHERS[kind.iter().copied().map(usize::from).sum::<usize>() % OTHERS.len()].on_default(),
    }
}

//! Writes a list of nodes in any format, as its pieces come.

use std::io::Write;

use anyhow::Result;
use rootline_protocol::{Format, Rows, reply};

use super::parallel::Threads;
use super::{Draft, EventLines, NodeFormat, Shape, csv, export, parquet};

pub struct NodeWriter {
    out: Draft,
    format: NodeFormat,
    shape: Shape,
    lines: EventLines,
    is_terminal: bool,
    has_begun: bool,
    has_nodes: bool,
    /// Parquet's type for times depends on all of them, so it is written last.
    held: Vec<Rows>,
}

impl NodeWriter {
    pub(super) fn new(
        out: Draft,
        format: NodeFormat,
        shape: Shape,
        lines: EventLines,
        is_terminal: bool,
    ) -> Self {
        NodeWriter {
            out,
            format,
            shape,
            lines,
            is_terminal,
            has_begun: false,
            has_nodes: false,
            held: Vec::new(),
        }
    }

    /// The text of the pieces of one call lines up.
    pub fn write(&mut self, mut pieces: Vec<Rows>) -> Result<()> {
        pieces.retain(|rows| !rows.is_empty());
        let NodeWriter { out, shape, is_terminal, .. } = self;
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        let (had_nodes, threads) = (self.has_nodes, Threads::for_nodes(&pieces));
        self.has_nodes |= !pieces.is_empty();
        match self.format {
            NodeFormat::Text => {
                EventLines { heading: self.lines.heading && !had_nodes, ..self.lines }.write(out, &pieces)?
            }
            NodeFormat::Json => {
                if is_first {
                    out.write_all(&reply::opening(Format::Json))?;
                } else if had_nodes && !pieces.is_empty() {
                    out.write_all(&reply::separator(Format::Json))?;
                }
                export::write_json_items(out, &pieces, shape)?;
            }
            NodeFormat::Jsonl => {
                threads.in_order(&pieces, |rows| shape.json_lines(rows), |text| out.write_all(&text))?
            }
            NodeFormat::Csv => {
                if is_first {
                    out.write_all(csv::heading(shape, csv::has_backslash(&pieces)).as_bytes())?;
                }
                threads.in_order(
                    &pieces,
                    |rows| csv::rows(rows, shape, *is_terminal),
                    |text| out.write_all(&text),
                )?;
            }
            NodeFormat::Parquet => self.held.extend(pieces),
        }
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        self.finish_with(&reply::closing(Format::Json))
    }

    /// `json_end` follows the last node in JSON, and begins with the list's `]`.
    pub fn finish_with(mut self, json_end: &[u8]) -> Result<()> {
        self.write(Vec::new())?;
        match self.format {
            NodeFormat::Json => self.out.write_all(&[json_end, b"\n"].concat())?,
            NodeFormat::Parquet => parquet::write_parquet(&mut self.out, &self.held, self.shape)?,
            _ => {}
        }
        self.out.commit()
    }
}

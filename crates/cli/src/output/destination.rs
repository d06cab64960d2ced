//! `--format` and `--output`.

use std::io::{self, BufWriter, IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rootline_protocol::Rows;

use super::{Draft, EventLines, NodeFormat, Shape, export, parquet};
use crate::exit::interruption;

const BUFFER_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
pub struct OutputArgs {
    /// [default: what the --output file's name ends in, or text]
    #[arg(short, long)]
    format: Option<NodeFormat>,
    /// Write to this file, which appears whole or not at all
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl OutputArgs {
    pub fn format(&self) -> NodeFormat {
        self.format.or(self.file().and_then(NodeFormat::of_name)).unwrap_or(NodeFormat::Text)
    }

    pub fn is_terminal(&self) -> bool {
        self.file().is_none() && io::stdout().is_terminal()
    }

    /// `ids`: text also shows each node's id and key.
    pub fn write_nodes(&self, pieces: &[Rows], shape: Shape, ids: bool) -> Result<()> {
        let is_garbled = self.format() == NodeFormat::Parquet && self.is_terminal();
        ensure!(!is_garbled, "Parquet is not for a terminal; add --output FILE");
        let lines = if self.file().is_none() { EventLines::for_stdout() } else { EventLines::default() };
        self.write(|out| match self.format() {
            NodeFormat::Text => {
                Ok(pieces.iter().try_for_each(|rows| EventLines { ids, ..lines }.write(out, rows))?)
            }
            NodeFormat::Json => Ok(export::write_json_nodes(out, pieces).and_then(|()| writeln!(out))?),
            NodeFormat::Jsonl => {
                Ok(pieces.iter().try_for_each(|rows| export::write_json_lines(out, rows))?)
            }
            NodeFormat::Csv => {
                export::write_csv_heading(out, shape)?;
                Ok(pieces
                    .iter()
                    .try_for_each(|rows| export::write_csv_rows(out, rows, shape, self.is_terminal()))?)
            }
            NodeFormat::Parquet => parquet::write_parquet(out, pieces, shape),
        })
    }

    pub fn write(&self, content: impl FnOnce(&mut (dyn Write + Send)) -> Result<()>) -> Result<()> {
        let buffered = |out: &mut (dyn Write + Send)| {
            let mut out = BufWriter::with_capacity(BUFFER_BYTES, out);
            content(&mut out)?;
            Ok(out.flush()?)
        };
        match self.file() {
            None => buffered(&mut io::stdout()),
            Some(path) => replace(path, buffered).with_context(|| format!("cannot write {}", path.display())),
        }
    }

    pub fn file(&self) -> Option<&Path> {
        self.output.as_deref().filter(|&path| path != "-")
    }
}

pub fn refuse_compressed(path: &Path) -> Result<()> {
    const ENDINGS: [&str; 14] =
        ["gz", "gzip", "tgz", "zst", "zstd", "bz2", "xz", "lzma", "lz4", "br", "sz", "z", "zip", "7z"];
    ensure!(
        path.extension().is_none_or(|end| !ENDINGS.iter().any(|known| end.eq_ignore_ascii_case(known))),
        "files are not compressed as a whole: write Parquet, or pipe `-o -` to a compressor"
    );
    Ok(())
}

fn replace(path: &Path, content: impl FnOnce(&mut (dyn Write + Send)) -> Result<()>) -> Result<()> {
    refuse_compressed(path)?;
    // The content is in memory, so the rest is brief. Letting it finish leaves no draft behind. A pipe has no draft.
    let _held_back = path.metadata().ok().is_none_or(|old| old.is_file()).then(interruption).transpose()?;
    let mut draft = Draft::create(path)?;
    content(&mut draft)?;
    draft.commit()
}

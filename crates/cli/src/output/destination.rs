//! `--format` and `--output`.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rootline_protocol::Rows;

use super::{Draft, EventLines, NodeFormat, NodeWriter, Shape};
use crate::exit::interruption;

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
    pub fn open(&self, shape: Shape, ids: bool) -> Result<NodeWriter> {
        let out = self.draft()?;
        let lines = if self.file().is_some() { EventLines::default() } else { EventLines::for_stdout() };
        Ok(NodeWriter::new(out, self.format(), shape, EventLines { ids, ..lines }, self.is_terminal()))
    }

    pub fn draft(&self) -> Result<Draft> {
        let is_garbled = self.format() == NodeFormat::Parquet && self.is_terminal();
        ensure!(!is_garbled, "Parquet is not for a terminal; add --output FILE");
        let Some(path) = self.file() else { return Draft::of_stdout() };
        refuse_compressed(path).and_then(|()| Draft::create(path)).with_context(|| self.failure())
    }

    /// For nodes that are all at hand.
    pub fn write_nodes(&self, pieces: Vec<Rows>, shape: Shape, ids: bool) -> Result<()> {
        // The rest is brief, and letting it finish leaves no draft behind.
        let _held_back = self.catch_signals()?;
        let mut writer = self.open(shape, ids)?;
        writer.write(pieces).and_then(|()| writer.finish()).with_context(|| self.failure())
    }

    /// Only if there will be a draft to remove. A write to a full pipe would never look at a signal.
    pub fn catch_signals(&self) -> Result<Option<impl Future<Output = ()> + use<>>> {
        let has_draft = self.file().is_some_and(|path| path.metadata().ok().is_none_or(|old| old.is_file()));
        Ok(has_draft.then(interruption).transpose()?)
    }

    pub fn failure(&self) -> String {
        self.file()
            .map_or("cannot write the output".into(), |path| format!("cannot write {}", path.display()))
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

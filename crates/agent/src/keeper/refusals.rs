//! The file of lines that will not be saved.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;

use crate::spool::{open_file, sync_folder};

/// It exists while some refusal has been reported neither by a wait nor by an exit status, so a kill hides none.
const UNTOLD: &str = "unreported";

pub struct Refusal {
    pub line: Vec<u8>,
    pub cause: String,
}

pub struct Refusals {
    folder: PathBuf,
    pub path: PathBuf,
    pending: Vec<u8>,
    pub is_marked_untold: bool,
}

impl Refusals {
    pub fn open(folder: &Path) -> io::Result<Refusals> {
        let (path, is_marked_untold) = (folder.join("refused.jsonl"), folder.join(UNTOLD).try_exists()?);
        Ok(Refusals { folder: folder.into(), path, pending: Vec::new(), is_marked_untold })
    }

    pub fn push(&mut self, Refusal { line, cause }: &Refusal) {
        let record = match str::from_utf8(line) {
            Ok(text) => json!({"error": cause, "line": text}),
            Err(_) => json!({"error": cause, "line_base64": BASE64_STANDARD.encode(line)}),
        };
        serde_json::to_writer(&mut self.pending, &record).expect("a vector takes all");
        self.pending.push(b'\n');
    }

    pub fn pending_bytes(&self) -> usize {
        self.pending.len()
    }

    pub fn file_bytes(&self) -> u64 {
        fs::metadata(&self.path).map_or(0, |file| file.len())
    }

    /// Opens the file anew each time, so that its user may move it away.
    pub fn commit(&mut self) -> io::Result<()> {
        if self.pending.is_empty() {
            return Ok(());
        }
        open_file(&self.folder.join(UNTOLD))?;
        self.is_marked_untold = true;
        let file = open_file(&self.path)?;
        sync_folder(&self.folder)?;
        let (mut end, mut last) = (file.metadata()?.len(), [b'\n']);
        file.read_at(&mut last, end.saturating_sub(1))?;
        if last != [b'\n'] {
            // A crash has cut the last line.
            file.write_all_at(b"\n", end)?;
            end += 1;
        }
        file.write_all_at(&self.pending, end)
            .and_then(|()| file.sync_data())
            .inspect_err(|_| drop(file.set_len(end)))?;
        self.pending = Vec::new();
        Ok(())
    }

    pub fn mark_told(&mut self) {
        if self.is_marked_untold {
            let removed = fs::remove_file(self.folder.join(UNTOLD));
            self.is_marked_untold = removed.is_err_and(|error| error.kind() != ErrorKind::NotFound);
        }
    }
}

//! The file of lines that will not be saved.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;

use crate::spool::{open_file, sync_folder};

/// It exists while some refusal has been reported neither by a wait nor by an exit status, so a kill hides none.
const UNTOLD: &str = "unreported";
/// `mv` to another file system copies the file and then deletes it, and nothing shows how much it has copied. So the
/// lines that were added this shortly before a deletion are added again.
const COPYING: Duration = Duration::from_secs(1);

pub struct Refusal {
    pub line: Vec<u8>,
    pub cause: String,
}

pub struct Refusals {
    folder: PathBuf,
    pub path: PathBuf,
    pending: Vec<u8>,
    /// The latest commits, and the file that has them.
    latest: VecDeque<(Instant, Vec<u8>)>,
    latest_file: Option<File>,
    pub is_marked_untold: bool,
}

impl Refusals {
    pub fn open(folder: &Path) -> io::Result<Refusals> {
        let (path, is_marked_untold) = (folder.join("refused.jsonl"), folder.join(UNTOLD).try_exists()?);
        Ok(Refusals {
            folder: folder.into(),
            path,
            pending: Vec::new(),
            latest: VecDeque::new(),
            latest_file: None,
            is_marked_untold,
        })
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

    pub fn bytes(&self) -> u64 {
        fs::metadata(&self.path).map_or(0, |file| file.len()) + self.pending.len() as u64
    }

    /// Writes the latest lines again if their file was deleted.
    pub fn follow_move(&mut self) -> io::Result<()> {
        let (Some(file), now) = (&self.latest_file, Instant::now()) else { return Ok(()) };
        if file.metadata()?.nlink() == 0 {
            let lines = Vec::from_iter(self.latest.iter().flat_map(|(_, lines)| lines).copied());
            self.latest_file = Some(self.append(&lines)?);
        }
        self.latest.retain(|(at, _)| now - *at < COPYING);
        self.latest_file.take_if(|_| self.latest.is_empty());
        Ok(())
    }

    pub fn commit(&mut self) -> io::Result<()> {
        self.follow_move()?;
        if self.pending.is_empty() {
            return Ok(());
        }
        open_file(&self.folder.join(UNTOLD))?;
        self.is_marked_untold = true;
        let file = self.append(&self.pending)?;
        let lines = std::mem::take(&mut self.pending);
        match &self.latest_file {
            // It was deleted just now, which the next look still sees.
            Some(earlier) if earlier.metadata().is_ok_and(|it| it.nlink() == 0) => {}
            Some(earlier) if !self.is_named(earlier) => {
                (self.latest, self.latest_file) = (VecDeque::new(), Some(file))
            }
            _ => self.latest_file = Some(file),
        }
        self.latest.push_back((Instant::now(), lines));
        Ok(())
    }

    fn is_named(&self, file: &File) -> bool {
        matches!((file.metadata(), fs::metadata(&self.path)), (Ok(ours), Ok(named)) if ours.ino() == named.ino())
    }

    /// Opens the file anew each time, so that its user may move it away. Lines count only if it still has its name once
    /// they are written.
    fn append(&self, lines: &[u8]) -> io::Result<File> {
        loop {
            let file = open_file(&self.path)?;
            sync_folder(&self.folder)?;
            let (mut end, mut last) = (file.metadata()?.len(), [b'\n']);
            file.read_at(&mut last, end.saturating_sub(1))?;
            if last != [b'\n'] {
                // A crash has cut the last line.
                file.write_all_at(b"\n", end)?;
                end += 1;
            }
            file.write_all_at(lines, end).inspect_err(|_| drop(file.set_len(end)))?;
            let is_named = self.is_named(&file);
            file.sync_data().inspect_err(|_| drop(file.set_len(end)))?;
            if is_named {
                return Ok(file);
            }
        }
    }

    pub fn mark_told(&mut self) {
        if self.is_marked_untold {
            let removed = fs::remove_file(self.folder.join(UNTOLD));
            self.is_marked_untold = removed.is_err_and(|error| error.kind() != ErrorKind::NotFound);
        }
    }
}

#[test]
fn lines_that_are_added_between_the_copy_and_the_deletion_of_a_move_are_kept() {
    let folder = tempfile::tempdir().unwrap();
    let mut refusals = Refusals::open(folder.path()).unwrap();
    let refuse = |refusals: &mut Refusals, line: &str| {
        refusals.push(&Refusal { line: line.into(), cause: "why".into() });
        refusals.commit().unwrap();
    };
    let (path, aside) = (refusals.path.clone(), folder.path().join("aside"));
    refuse(&mut refusals, "renamed");
    fs::rename(&path, &aside).unwrap();
    refuse(&mut refusals, "uncopied");
    fs::remove_file(&path).unwrap();
    refusals.follow_move().unwrap();
    assert_eq!(fs::read_to_string(path).unwrap(), "{\"error\":\"why\",\"line\":\"uncopied\"}\n");
}

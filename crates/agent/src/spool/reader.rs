//! Reads numbered nodes back, for the sender.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use super::record::{self, Entry, HEADER_BYTES, Parent, Source};
use crate::line::Node;

pub struct Numbered<'a> {
    pub node: Node<'a>,
    pub parent: Parent,
    pub source: Option<Source>,
}

pub struct Reader {
    folder: PathBuf,
    file: Option<File>,
    record: Vec<u8>,
    offset: usize,
    /// Of the next numbered entry in `record` or `file`.
    number: u64,
}

impl Reader {
    pub fn new(folder: &Path) -> Reader {
        Reader { folder: folder.into(), file: None, record: Vec::new(), offset: 0, number: 0 }
    }

    /// Shows `visit` the node with this number. That must be synced, not yet saved, and above those read before.
    pub fn read<T>(&mut self, number: u64, visit: impl FnOnce(Numbered) -> T) -> io::Result<T> {
        let mut has_opened = false;
        loop {
            while self.offset == self.record.len() {
                if self.file.as_ref().map_or(Ok(false), |file| record::read(file, &mut self.record))? {
                    self.offset = HEADER_BYTES;
                    continue;
                }
                let segment = super::list(&self.folder)?.into_iter().rfind(|name| name.first <= number);
                let Some(segment) = segment.filter(|_| !std::mem::replace(&mut has_opened, true)) else {
                    return Err(io::Error::other(format!("node number {number} is missing")));
                };
                (self.file, self.number) = (Some(File::open(segment.path(&self.folder))?), segment.first);
                self.offset = 0;
            }
            let mut rest = &self.record[self.offset..];
            let entry = record::take_entry(&mut rest)?;
            self.offset = self.record.len() - rest.len();
            if let Entry::Numbered { node, parent, source, .. } = entry {
                self.number += 1;
                if self.number > number {
                    return Ok(visit(Numbered { node, parent, source }));
                }
            }
        }
    }
}

//! Lets several threads read one Parquet file, each some consecutive row groups.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parquet::errors::Result;
use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::{ChunkReader, Length};

/// Fewer are not worth a thread.
const LEAST_ROWS: u64 = 10_000;

pub struct Section {
    pub groups: Vec<usize>,
    pub rows_before: u64,
    pub rows: u64,
}

/// At most so many, with about equal rows.
pub fn cut(file: &ParquetMetaData, most: usize) -> Vec<Section> {
    let share = file.file_metadata().num_rows().unsigned_abs().div_ceil(most as u64).max(LEAST_ROWS);
    let (mut sections, mut rows_before) = (Vec::<Section>::new(), 0u64);
    for (number, group) in file.row_groups().iter().enumerate() {
        if sections.len() < most
            && sections.last().is_none_or(|last| last.rows_before / share < rows_before / share)
        {
            sections.push(Section { groups: Vec::new(), rows_before, rows: 0 });
        }
        let section = sections.last_mut().expect("one was begun");
        rows_before = rows_before.saturating_add(group.num_rows().unsigned_abs());
        section.groups.push(number);
        section.rows = rows_before - section.rows_before;
    }
    sections
}

/// A file with a position of its own. The clones of a `File` share theirs.
#[derive(Clone)]
pub struct SharedFile {
    file: Arc<File>,
    position: u64,
}

impl From<File> for SharedFile {
    fn from(file: File) -> SharedFile {
        SharedFile { file: file.into(), position: 0 }
    }
}

impl Read for SharedFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.position).inspect(|&bytes| self.position += bytes as u64)
    }
}

impl Length for SharedFile {
    fn len(&self) -> u64 {
        self.file.len()
    }
}

impl ChunkReader for SharedFile {
    type T = BufReader<SharedFile>;

    fn get_read(&self, position: u64) -> Result<Self::T> {
        Ok(BufReader::new(SharedFile { position, ..self.clone() }))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        // A damaged length must not ask for more memory than the file has bytes.
        if length as u64 > self.len() {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, start)?;
        Ok(bytes.into())
    }
}

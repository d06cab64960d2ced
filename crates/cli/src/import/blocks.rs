//! A temporary file of compressed blocks, each behind its length. Short records are mostly lengths and numbers, which
//! would take several times the imported file's room.

use std::fs::File;
use std::io::{self, Cursor, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use rootline_protocol::compression::{compress, decompress};

/// A merge holds one block of each run.
pub const BLOCK_BYTES: usize = 64 << 10;

pub const DAMAGED: &str = "a temporary file is damaged";

pub struct BlockWriter {
    pub file: Arc<File>,
    block: Vec<u8>,
}

impl BlockWriter {
    pub fn new() -> io::Result<BlockWriter> {
        Ok(BlockWriter { file: tempfile::tempfile()?.into(), block: Vec::new() })
    }

    pub fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some(filling) = bytes.split_off(..BLOCK_BYTES - self.block.len()) {
            self.block.extend_from_slice(filling);
            self.end_block()?;
        }
        self.block.extend_from_slice(bytes);
        Ok(())
    }

    /// Returns the file's length.
    pub fn end_block(&mut self) -> io::Result<u64> {
        if !self.block.is_empty() {
            let packed = compress(&self.block);
            self.file.write_all(&[&(packed.len() as u32).to_le_bytes(), &packed[..]].concat())?;
            self.block.clear();
        }
        self.file.stream_position()
    }
}

/// Reads a range of a file that others read too.
pub struct BlockReader {
    file: Arc<File>,
    left: Range<u64>,
    block: Cursor<Vec<u8>>,
}

impl BlockReader {
    pub fn new(file: Arc<File>, range: Range<u64>) -> BlockReader {
        BlockReader { file, left: range, block: Cursor::default() }
    }

    pub fn is_at_end(&self) -> bool {
        self.is_block_read() && self.left.is_empty()
    }

    fn is_block_read(&self) -> bool {
        self.block.position() == self.block.get_ref().len() as u64
    }

    fn read_packed(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(bytes, self.left.start)?;
        self.left.start += bytes.len() as u64;
        Ok(())
    }
}

impl Read for BlockReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.is_block_read() && !self.left.is_empty() {
            let mut length = [0; 4];
            self.read_packed(&mut length)?;
            let mut packed = vec![0; u32::from_le_bytes(length) as usize];
            self.read_packed(&mut packed)?;
            self.block = Cursor::new(decompress(&packed).ok_or_else(|| io::Error::other(DAMAGED))?);
        }
        self.block.read(buffer)
    }
}

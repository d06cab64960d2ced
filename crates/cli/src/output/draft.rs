//! A file that appears whole or not at all.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tempfile::TempPath;

/// Dropping it without [`Draft::commit`] leaves the old file as it was.
pub struct Draft {
    file: File,
    /// Its name now, and its name to be. A device or a pipe cannot be replaced, and has none.
    names: Option<(TempPath, PathBuf)>,
}

impl Draft {
    pub fn of_stdout() -> Result<Draft> {
        Ok(Draft { file: io::stdout().as_fd().try_clone_to_owned()?.into(), names: None })
    }

    pub fn create(path: &Path) -> Result<Draft> {
        let existing = path.metadata().ok();
        if existing.as_ref().is_some_and(|metadata| !metadata.is_file()) {
            return Ok(Draft { file: File::create(path)?, names: None });
        }
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let permissions = existing.map_or(Permissions::from_mode(0o666), |metadata| metadata.permissions());
        let folder = path.parent().context("it is not a file's name")?;
        let draft =
            tempfile::Builder::new().prefix(".rootline-").permissions(permissions).tempfile_in(folder)?;
        let (file, name) = draft.into_parts();
        Ok(Draft { file, names: Some((name, path)) })
    }

    /// Where other temporary files of the same size have room.
    pub fn folder(&self) -> Option<&Path> {
        self.names.as_ref()?.1.parent()
    }

    pub fn commit(self) -> Result<()> {
        let Some((name, path)) = self.names else { return Ok(()) };
        self.file.sync_data()?;
        Ok(name.persist(path)?)
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

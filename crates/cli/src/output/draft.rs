//! A file that appears whole or not at all.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use tempfile::TempPath;

/// Dropping it without [`Draft::commit`] leaves the old file as it was.
pub struct Draft {
    file: File,
    /// Its name now, and its name to be. A descriptor, a device or a pipe cannot be replaced, and has none.
    names: Option<(TempPath, PathBuf)>,
}

impl Draft {
    pub fn of_stdout() -> Result<Draft> {
        Ok(Draft { file: io::stdout().as_fd().try_clone_to_owned()?.into(), names: None })
    }

    pub fn create(path: &Path) -> Result<Draft> {
        let existing = path.metadata().ok();
        let path = follow_links(path)?;
        if let Some(file) = open_descriptor(&path)? {
            return Ok(Draft { file, names: None });
        }
        if existing.as_ref().is_some_and(|metadata| !metadata.is_file()) {
            return Ok(Draft { file: File::create(path)?, names: None });
        }
        let permissions = existing.map_or(Permissions::from_mode(0o666), |metadata| metadata.permissions());
        let folder = path.parent().context("it is not a file's name")?;
        let draft =
            tempfile::Builder::new().prefix(".rootline-").permissions(permissions).tempfile_in(folder)?;
        let (file, name) = draft.into_parts();
        Ok(Draft { file, names: Some((name, path)) })
    }

    /// Where other temporary files of the same size have room.
    pub fn folder(&self) -> PathBuf {
        self.names
            .as_ref()
            .and_then(|(_, path)| path.parent())
            .map_or_else(std::env::temp_dir, Path::to_owned)
    }

    /// Unless it is a descriptor, a device or a pipe, it can be read and changed until the commit.
    pub fn own_file(&self) -> Option<&File> {
        self.names.as_ref().map(|_| &self.file)
    }

    pub fn commit(self) -> Result<()> {
        let Some((name, path)) = self.names else { return Ok(()) };
        self.file.sync_data()?;
        Ok(name.persist(path)?)
    }
}

/// Up to a name that is no link, or is a descriptor's.
fn follow_links(path: &Path) -> Result<PathBuf> {
    const MOST_LINKS: usize = 40;
    let mut path = std::path::absolute(path)?;
    for _ in 0..MOST_LINKS {
        let (folder, name) = path.parent().zip(path.file_name()).context("it is not a file's name")?;
        let folder = folder.canonicalize()?;
        let here = folder.join(name);
        if !here.is_symlink() || holds_descriptors(&folder) {
            return Ok(here);
        }
        path = folder.join(here.read_link()?);
    }
    bail!("its links form a loop")
}

fn holds_descriptors(folder: &Path) -> bool {
    folder.ends_with("fd") && (folder.starts_with("/proc") || folder == Path::new("/dev/fd"))
}

/// What a name such as `/dev/fd/1` stands for. Others write to that file too, so it is neither replaced nor emptied.
fn open_descriptor(path: &Path) -> Result<Option<File>> {
    let Some(folder) = path.parent().filter(|folder| holds_descriptors(folder)) else { return Ok(None) };
    if folder != Path::new("/dev/fd").canonicalize()? {
        return Ok(Some(File::options().append(true).open(path)?));
    }
    path.symlink_metadata().context("no such descriptor is open")?;
    let number = path.file_name().unwrap_or_default().to_string_lossy().parse()?;
    #[expect(unsafe_code, reason = "opening it by its name would not share its place in the file")]
    // SAFETY: it is open, and is only duplicated.
    let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
    Ok(Some(descriptor.try_clone_to_owned()?.into()))
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

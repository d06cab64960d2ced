//! The held paths on disk, which one user's processes share. Python's `disk.py` uses the same files.
//!
//! ```text
//! TREE-QUERY-KEYS-FAMILY-TAG-CHECK.arrows   a path, as an Arrow stream
//! TREE-QUERY-RANDOM.part                    one that is being written
//! TREE-QUERY.first                          empty; locked while the sort's first path is fetched, or any is written
//! ```
//!
//! `docs/internals/formats.md` defines the fields. A file is whole before it gets its name, and is never changed. So
//! processes need no lock, and nothing is synced: what a crash has damaged fails its check. Every failure here only
//! means that a path is fetched.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use bytes::Bytes;
use parking_lot::Mutex;
use rootline_protocol::held::PathTag;
use rootline_protocol::{Code, Keys, PathQuery, Result};
use rustix::process::{Resource, getrlimit};
use sha2::{Digest, Sha256};

const FOLDER_VARIABLE: &str = "ROOTLINE_PATH_CACHE";
const BYTES_VARIABLE: &str = "ROOTLINE_PATH_CACHE_BYTES";
/// Every query lists them.
const MOST_FILES: usize = 512;
/// More are never offered.
pub(super) const PATHS_OF_A_SORT: usize = 6;
const HASH_DIGITS: usize = 32;

/// The files that queries are offering. Hundreds at once could not each have their own.
static OFFERED: Mutex<BTreeMap<PathBuf, Weak<File>>> = Mutex::new(BTreeMap::new());

/// A folder for recent paths, so that a new process fetches only the rest of a related one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DiskCache {
    /// It is made when it is first needed. It is ignored unless it is this user's, and nobody else may write to it.
    pub folder: PathBuf,
    pub most_bytes: u64,
}

/// A tree of one cluster and a query, as files name them.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Sort {
    pub tree: String,
    pub query: String,
    /// Its paths have every node with its key.
    pub has_keys: bool,
}

/// A file's name.
#[derive(Clone, Debug)]
pub(super) struct Entry {
    pub sort: Sort,
    pub family: u64,
    pub tag: PathTag,
    check: u32,
}

impl Sort {
    pub fn new(urls: &str, tree: &str, query: &PathQuery) -> Sort {
        let hash = |text: String| {
            String::from_iter(
                Sha256::digest(text)[..HASH_DIGITS / 2].iter().map(|byte| format!("{byte:02x}")),
            )
        };
        let sorted = |mut parts: Vec<&str>, between| {
            parts.sort_unstable();
            parts.join(between)
        };
        let urls = sorted(urls.split(',').map(|url| url.trim().trim_end_matches('/')).collect(), ",");
        Sort {
            tree: hash(format!("1 {urls} {tree}")),
            query: hash(sorted(query.to_query_string().split('&').collect(), "&")),
            has_keys: query.keys == Keys::All && !query.matching_only,
        }
    }
}

impl Entry {
    fn new(sort: Sort, family: u64, tag: PathTag, mut content: crc32fast::Hasher) -> Entry {
        let entry = Entry { sort, family, tag, check: 0 };
        content.update(entry.stem().as_bytes());
        Entry { check: content.finalize(), ..entry }
    }

    fn stem(&self) -> String {
        let Entry { sort: Sort { tree, query, has_keys }, family, tag, .. } = self;
        format!("{tree}-{query}-{}-{family:x}-{tag}", u8::from(*has_keys))
    }

    fn name(&self) -> String {
        format!("{}-{:08x}.arrows", self.stem(), self.check)
    }

    fn parse(name: &str) -> Option<Entry> {
        let fields = Vec::from_iter(name.strip_suffix(".arrows")?.split('-'));
        let [tree, query, keys, family, tag, check] = fields[..] else { return None };
        let entry = Entry {
            sort: Sort { tree: tree.into(), query: query.into(), has_keys: keys == "1" },
            family: u64::from_str_radix(family, 16).ok()?,
            tag: tag.parse().ok()?,
            check: u32::from_str_radix(check, 16).ok()?,
        };
        (entry.name() == name).then_some(entry)
    }
}

impl DiskCache {
    pub const DEFAULT_BYTES: u64 = 1 << 30;

    /// The user's own, as `ROOTLINE_PATH_CACHE` and `ROOTLINE_PATH_CACHE_BYTES` set it. `None` if it is off.
    pub fn from_env() -> Result<Option<DiskCache>> {
        let set = |name| std::env::var_os(name).filter(|value| !value.is_empty());
        let absolute = |name| set(name).map(PathBuf::from).filter(|path| path.is_absolute());
        let refusal = |name, expected| Code::BadRequest.error(format!("{name} must be {expected}"));
        let folder = match set(FOLDER_VARIABLE) {
            Some(value) if value == "off" => return Ok(None),
            Some(_) => Some(
                absolute(FOLDER_VARIABLE)
                    .ok_or_else(|| refusal(FOLDER_VARIABLE, "off, or an absolute path"))?,
            ),
            None => absolute("XDG_CACHE_HOME")
                .or_else(|| Some(absolute("HOME")?.join(".cache")))
                .map(|caches| caches.join("rootline/paths")),
        };
        let most_bytes =
            set(BYTES_VARIABLE).map_or(Some(Self::DEFAULT_BYTES), |text| text.to_str()?.parse().ok());
        let most_bytes = most_bytes.ok_or_else(|| refusal(BYTES_VARIABLE, "a whole number of bytes"))?;
        Ok(folder.filter(|_| most_bytes > 0).map(|folder| DiskCache { folder, most_bytes }))
    }

    /// The paths of this sort's tree, the most recently used first.
    pub(super) fn list(&self, sort: &Sort) -> io::Result<Vec<Entry>> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        require_own(&fs::metadata(&self.folder)?)?;
        let names = self.names()?;
        if names.len() > MOST_FILES {
            self.trim(0)?;
        }
        let of_tree = names.into_iter().filter(|name| name.starts_with(&sort.tree));
        Ok(self.newest_first(of_tree).filter_map(|(name, _)| Entry::parse(&name)).collect())
    }

    /// `Ok` with the lock if nobody has asked for this sort lately. Otherwise `Err` with a file that may be locked.
    pub(super) fn claim_first(&self, sort: &Sort) -> io::Result<Result<File, File>> {
        // NFS locks a file only if it is open for writing.
        let open_theirs = || unfollowed().write(true).open(self.first_of(sort));
        if let Ok(theirs) = open_theirs() {
            return Ok(Err(theirs));
        }
        // It is locked before it has its name, so that nobody finds it free.
        let part = self.new_part(sort);
        let file = create(&part)?;
        let named = file.lock().and_then(|()| fs::hard_link(&part, self.first_of(sort)));
        fs::remove_file(part)?;
        Ok(if named.is_ok() { Ok(file) } else { Err(open_theirs()?) })
    }

    /// Fails if another process is writing a path of this sort, which is probably much the same.
    pub(super) fn claim_writing(&self, sort: &Sort) -> io::Result<File> {
        let file = self.claim_first(sort)?.unwrap_or_else(|theirs| theirs);
        Ok(file.try_lock().map(|()| file)?)
    }

    fn first_of(&self, sort: &Sort) -> PathBuf {
        self.folder.join(format!("{}-{}.first", sort.tree, sort.query))
    }

    fn new_part(&self, sort: &Sort) -> PathBuf {
        self.folder.join(format!("{}-{}-{:x}.part", sort.tree, sort.query, rand::random::<u64>()))
    }

    /// It can then be read even if another process deletes it.
    pub(super) fn open(&self, entry: &Entry) -> io::Result<Arc<File>> {
        let path = self.folder.join(entry.name());
        let file = Arc::new(unfollowed().open(&path)?);
        let mut offered = OFFERED.lock();
        offered.retain(|_, file| file.strong_count() > 0);
        Ok(offered.entry(path).or_insert_with(|| Arc::downgrade(&file)).upgrade().unwrap_or(file))
    }

    /// Of a file that may be read.
    pub(super) fn length_of(&self, file: &File) -> io::Result<u64> {
        let about = file.metadata()?;
        require_own(&about).map(|()| about.len().min(self.most_bytes))
    }

    /// Marks it as used, and names it by its `renewed` tag. It is deleted unless it was read, and its `content` has the right sum.
    pub(super) fn confirm(
        &self,
        entry: &mut Entry,
        file: &File,
        content: Option<crc32fast::Hasher>,
        renewed: PathTag,
    ) -> io::Result<()> {
        let path = self.folder.join(entry.name());
        let with_tag = |tag| Some(Entry::new(entry.sort.clone(), entry.family, tag, content.clone()?));
        let is_sound = with_tag(entry.tag).is_some_and(|read| read.check == entry.check);
        let Some(renewed) = with_tag(renewed).filter(|_| is_sound) else {
            self.remove(entry);
            return Err(io::ErrorKind::InvalidData.into());
        };
        _ = file.set_modified(SystemTime::now());
        if renewed.tag != entry.tag && fs::rename(path, self.folder.join(renewed.name())).is_ok() {
            *entry = renewed;
        }
        Ok(())
    }

    pub(super) fn write(&self, sort: &Sort, family: u64, tag: PathTag, chunks: &[Bytes]) -> io::Result<()> {
        let bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        // Passing `ulimit -f` would end the process.
        if bytes > self.most_bytes.min(getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX)) {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.trim(bytes)?;
        let mut content = crc32fast::Hasher::new();
        chunks.iter().for_each(|chunk| content.update(chunk));
        let name = Entry::new(sort.clone(), family, tag, content).name();
        let part = self.new_part(sort);
        let written =
            create(&part).and_then(|mut file| chunks.iter().try_for_each(|chunk| file.write_all(chunk)));
        written
            .and_then(|()| fs::rename(&part, self.folder.join(name)))
            .inspect_err(|_| _ = fs::remove_file(&part))?;
        let of_sort = self.list(sort)?.into_iter().filter(|entry| entry.sort == *sort);
        of_sort.skip(PATHS_OF_A_SORT).for_each(|entry| self.remove(&entry));
        // Others may have written meanwhile.
        self.trim(0)
    }

    pub(super) fn remove(&self, entry: &Entry) {
        _ = fs::remove_file(self.folder.join(entry.name()));
    }

    /// Deletes what was used the longest ago, until so many more bytes fit.
    fn trim(&self, mut bytes: u64) -> io::Result<()> {
        for (number, (name, about)) in self.newest_first(self.names()?.into_iter()).enumerate() {
            bytes += about.len();
            if bytes > self.most_bytes || number >= MOST_FILES / 4 * 3 {
                _ = fs::remove_file(self.folder.join(name));
            }
        }
        Ok(())
    }

    /// Only ours, since the folder may hold the user's other files.
    fn names(&self) -> io::Result<Vec<String>> {
        let is_hash =
            |text: &str| text.len() == HASH_DIGITS && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let is_ours = |name: &String| {
            [".arrows", ".part", ".first"].iter().any(|end| name.ends_with(end))
                && name.split(['-', '.']).take(2).all(is_hash)
        };
        Ok(fs::read_dir(&self.folder)?
            .filter_map(|file| file.ok()?.file_name().into_string().ok())
            .filter(is_ours)
            .collect())
    }

    fn newest_first(&self, names: impl Iterator<Item = String>) -> impl Iterator<Item = (String, Metadata)> {
        let about = |name| {
            fs::symlink_metadata(self.folder.join(&name))
                .ok()
                .filter(Metadata::is_file)
                .map(|about| (name, about))
        };
        let mut files = Vec::from_iter(names.filter_map(about));
        files.sort_by_key(|(_, about)| Reverse(about.modified().ok()));
        files.into_iter()
    }
}

fn require_own(about: &Metadata) -> io::Result<()> {
    let is_own = about.uid() == rustix::process::geteuid().as_raw() && about.mode() & 0o022 == 0;
    if is_own { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

fn create(path: &std::path::Path) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

/// For reading a file that anything may have replaced.
fn unfollowed() -> fs::OpenOptions {
    File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).clone()
}

#[tokio::test]
async fn queries_at_once_share_the_open_files() {
    use super::content;

    let folder = tempfile::tempdir().unwrap();
    let disk = DiskCache { folder: folder.path().join("paths"), most_bytes: 10_000 };
    let (sort, tag) =
        (Sort::new("", "t", &Default::default()), PathTag { leaf: 1, commit: 0, end: 0, epoch: 0 });
    let mut rows = rootline_protocol::Rows { depths: vec![0], ids: vec![1], ..Default::default() };
    rows.payloads.push(None, [rootline_protocol::Event { kind: "log", time: None, body: b"node" }]);
    let path = vec![Arc::new(rows)];
    disk.list(&sort).unwrap();
    disk.write(&sort, 1, tag, &content::encode(&path).await.unwrap()).unwrap();
    let mut entry = disk.list(&sort).unwrap().remove(0);
    let files = [(); 2].map(|()| disk.open(&entry).unwrap());
    assert!(Arc::ptr_eq(&files[0], &files[1]));
    for file in &files {
        let messages = content::find_messages(file, disk.length_of(file).unwrap()).unwrap();
        let (read, sum) = content::decode(file, messages).await.unwrap();
        disk.confirm(&mut entry, file, Some(sum), tag).unwrap();
        assert_eq!(read, path);
    }
}

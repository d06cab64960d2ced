//! Checks the small objects that no manifest lists. Most only repeat what others say, and can be written again.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use rootline_protocol::Result;

use super::{PARTITIONS_IN_FLIGHT, as_problem, copies};
use crate::base::Trace;
use crate::base::fault::Fault;
use crate::catalog::Tree;
use crate::format::backup::RestoreClaim;
use crate::format::manifest::Manifest;
use crate::format::names;
use crate::format::old::log_end::LogEnd;
use crate::format::project::ProjectRecord;
use crate::format::record::{Count, Record};
use crate::format::stream_name::StreamName;
use crate::format::watermark::Watermark;
use crate::lsm::Partition;
use crate::project;
use crate::store::{Examined, Store};

const READS_IN_FLIGHT: usize = 64;

pub struct Flaw {
    pub problem: String,
    pub remedy: Option<Remedy>,
}

pub enum Remedy {
    /// Unless the object has changed since it was found.
    Write(Path, Examined<Bytes>, Bytes),
    NoteName,
}

impl Flaw {
    /// `None` if the object is there and whole.
    pub fn of(path: Path, examined: Examined<Bytes>, sound: Option<Bytes>) -> Option<Flaw> {
        let problem = examined.content.as_ref().err()?.to_string();
        Some(Flaw { problem, remedy: sound.map(|sound| Remedy::Write(path, examined, sound)) })
    }

    pub fn is_mendable(&self) -> bool {
        self.remedy.is_some()
    }
}

/// An absent second record may never have been written. It is no damage, and counts only `with_absent`.
pub async fn flaws(tree: &Tree, with_absent: bool) -> Result<Vec<Flaw>> {
    let store = &tree.storage.store;
    let check = async |number| of_partition(&tree.partition(number)).await;
    let of_partitions = stream::iter(0..tree.partition_count()).map(check).buffered(PARTITIONS_IN_FLIGHT);
    let mut flaws = of_partitions.try_concat().await?;
    flaws.extend(copies::flaws(tree).await?);
    flaws.extend(of_stream_names(tree, with_absent).await?);
    for name in project::names_of(&tree.name) {
        flaws.extend(
            of_twins::<ProjectRecord>(store, names::project(name), names::project_copy(name), with_absent)
                .await?
                .unwrap_or_default(),
        );
    }
    let claim = Found::read::<RestoreClaim>(store, names::restore_claim(tree.id)).await?;
    flaws.extend(claim.if_damaged().and_then(|claim| claim.flaw(Some(RestoreClaim::ENDED.encode()))));
    let note = Found::read::<Count>(store, names::used_name(&tree.name)).await?;
    let flaw = note.if_damaged_or(with_absent).and_then(|note| note.flaw(None));
    flaws.extend(flaw.map(|flaw| Flaw { remedy: Some(Remedy::NoteName), ..flaw }));
    Ok(flaws)
}

struct Found {
    path: Path,
    examined: Examined<Bytes>,
}

impl Found {
    async fn read<T: Record>(store: &Store, path: Path) -> Result<Found> {
        let examined = store.examine(&path, |bytes| T::decode(&bytes).map(|_| bytes)).await?;
        Ok(Found { path, examined })
    }

    fn if_damaged(self) -> Option<Found> {
        self.if_damaged_or(false)
    }

    fn if_damaged_or(self, with_absent: bool) -> Option<Found> {
        (with_absent || matches!(self.examined.content, Err(Fault::Damaged(_)))).then_some(self)
    }

    fn flaw(self, sound: Option<Bytes>) -> Option<Flaw> {
        Flaw::of(self.path, self.examined, sound)
    }
}

/// A record and its copy stand in for each other. `None` if neither is there.
async fn of_twins<T: Record>(
    store: &Store,
    original: Path,
    copy: Path,
    with_absent: bool,
) -> Result<Option<Vec<Flaw>>> {
    // The copy is written last, so it is read first.
    let (copy, original) = (Found::read::<T>(store, copy).await?, Found::read::<T>(store, original).await?);
    if [&copy, &original].iter().all(|found| matches!(found.examined.content, Err(Fault::Missing(_)))) {
        return Ok(None);
    }
    let sound = original.examined.content.clone().or(copy.examined.content.clone()).ok();
    let of_copy = copy.if_damaged_or(with_absent).and_then(|copy| copy.flaw(sound.clone()));
    Ok(Some(Vec::from_iter(original.flaw(sound).into_iter().chain(of_copy))))
}

/// Format 4 kept no copies.
async fn of_stream_names(tree: &Tree, with_absent: bool) -> Result<Vec<Flaw>> {
    let (store, copies) = (&tree.storage.store, names::stream_name_copies(tree.id));
    let mut listed = BTreeSet::new();
    for folder in [copies.clone(), names::stream_names(tree.id)] {
        let objects = store.list(&folder).await?;
        listed.extend(objects.iter().filter_map(|object| object.location.filename().map(String::from)));
    }
    let check = async |name: String| {
        let path = names::stream_name(tree.id, &name);
        let lost = Flaw { problem: Fault::Missing(path.clone().into()).to_string(), remedy: None };
        let flaws =
            of_twins::<StreamName>(store, path, copies.clone().join(name.as_str()), with_absent).await?;
        Result::<_>::Ok(flaws.unwrap_or(vec![lost]))
    };
    stream::iter(listed).map(check).buffered(READS_IN_FLIGHT).try_concat().await
}

pub async fn of_partition(partition: &Arc<Partition>) -> Result<Vec<Flaw>> {
    let (store, key, mut flaws) = (&partition.storage.store, partition.key, Vec::new());
    if let Some(damaged) = Found::read::<Watermark>(store, key.watermark()).await?.if_damaged() {
        let sound = watermark(partition).await.map(Some).or_else(|error| as_problem(error).map(|_| None))?;
        flaws.extend(damaged.flaw(sound.map(|watermark| watermark.encode())));
    }
    if let Some(damaged) = Found::read::<LogEnd>(store, key.log_end()).await?.if_damaged() {
        let sound = log_end(partition).await;
        flaws.extend(damaged.flaw(sound.as_ref().ok().map(Record::encode)));
        if let Err(error) = sound {
            flaws.push(Flaw { problem: as_problem(error)?, remedy: None });
        }
    }
    Ok(flaws)
}

/// That of a partition whose garbage has all been collected.
async fn watermark(partition: &Partition) -> Result<Watermark> {
    let manifest: Manifest =
        partition.storage.store.load(&partition.key.manifest(), &Trace::default()).await?;
    Ok(Watermark { version: 1, least: if manifest.floor > 0 { manifest.version } else { 0 }, reached: 0 })
}

/// Fails at a hole: the damaged record may have said that the slots after it were acknowledged.
async fn log_end(partition: &Arc<Partition>) -> Result<LogEnd> {
    let (store, key, trace) = (&partition.storage.store, partition.key, &Trace::default());
    let listed = store.list(&key.log()).await?;
    let view = partition.prove_up_to_a_hole(trace).await?;
    for number in Vec::from_iter(
        listed.iter().filter_map(|object| key.folder().file_at(&object.location)?.name.piece()),
    ) {
        // guard no-new-end-at-a-hole: if $ && false
        if number >= view.end() && !partition.has_void(number).await? {
            return Err(Fault::Missing(key.slot(view.end()).path().into()).into());
        }
    }
    Ok(LogEnd { version: 1, end: view.end(), epoch: view.epoch(), ..LogEnd::default() })
}

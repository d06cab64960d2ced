//! Encodes planned packs in parallel, and writes them to files in order.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{RemoteHandle, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{NodeId, Result, Rows};
use tokio::sync::Semaphore;

use super::plan::Step;
use super::read;
use crate::chunks;
use crate::fault::Outcome;
use crate::format::names::{self, PACKS};
use crate::format::pack::{Encoded, Pack, PackFile, PackRef};
use crate::format::rows::Row;
use crate::skiptree::Link;
use crate::store::{CacheKey, Fetched, Trace};
use crate::tree::Tree;

/// Packs are encoded in tasks of about this many bytes, and so many tasks at once: most of them
/// are waiting for the packs that they absorb.
const TASK_BYTES: usize = 512 << 10;
const TASKS_IN_FLIGHT: usize = 1024;
/// A large packer makes dozens of files at once. Sending them all would make its other requests time out.
const UPLOADS_IN_FLIGHT: usize = 12;

pub struct Plan {
    pub anchor: Link,
    pub step: Arc<Step>,
    /// From the root's side down. None makes a hole.
    pub ingredients: Vec<Ingredient>,
}

#[derive(Clone)]
pub enum Ingredient {
    Fresh { parent: Option<NodeId>, rows: Arc<Rows> },
    Stored(PackRef),
}

/// The pack files of one job.
pub struct Files {
    tree: Arc<Tree>,
    job: u64,
    pub count: usize,
    pub bytes: u64,
    /// For the pack index.
    pub rows: Vec<Row>,
    uploads: Vec<RemoteHandle<Result<()>>>,
    upload_turns: Arc<Semaphore>,
    /// The files of those uploads by name, for the next packs to absorb from.
    uploading: Arc<Uploading>,
}

type Uploading = BTreeMap<u64, Bytes>;

impl Files {
    pub fn new(tree: Arc<Tree>, job: u64) -> Self {
        Files {
            tree,
            job,
            count: 0,
            bytes: 0,
            rows: Vec::new(),
            uploads: Vec::new(),
            upload_turns: Arc::new(Semaphore::new(UPLOADS_IN_FLIGHT)),
            uploading: Arc::default(),
        }
    }

    /// Returns once the packs are placed, and those of the call before are durable.
    pub async fn write(&mut self, plans: Vec<Plan>) -> Result<()> {
        let tree = self.tree.clone();
        let recipe = |plan: &Plan| (plan.step.size.tier, plan.ingredients.clone());
        let tasks = chunks::by_weight(&plans, TASK_BYTES, |plan| plan.step.size.weight as usize);
        let tasks = tasks.into_iter().map(|plans| plans.iter().map(recipe).collect_vec()).collect_vec();
        let earlier = std::mem::take(&mut self.uploading);
        let start =
            |recipes| tree.context.runtime.spawn_child(encode_all(tree.clone(), earlier.clone(), recipes));
        let mut encoded = stream::iter(tasks).map(start).buffered(TASKS_IN_FLIGHT);

        let (mut plans, mut file, mut uploads) = (plans.into_iter(), None, Vec::new());
        while let Some(packs) = encoded.try_next().await? {
            for (pack, plan) in packs.into_iter().zip(plans.by_ref()) {
                let open = file.get_or_insert_with(|| PackFile::new(names::data_file(self.job, self.count)));
                self.place(open, &plan, pack);
                let is_full = |file: &mut PackFile| file.bytes.len() >= tree.context.settings.file_bytes / 2;
                uploads.extend(file.take_if(is_full).map(|file| self.upload(file)));
            }
        }
        uploads.extend(file.map(|file| self.upload(file)));
        let (files, uploads): (Uploading, _) = uploads.into_iter().unzip();
        self.uploading = Arc::new(files);
        try_join_all(std::mem::replace(&mut self.uploads, uploads)).await.map(drop)
    }

    /// Returns once all the packs are durable.
    pub async fn flush(&mut self) -> Result<()> {
        self.write(Vec::new()).await
    }

    fn place(
        &mut self,
        file: &mut PackFile,
        Plan { anchor, step, .. }: &Plan,
        encoded: Option<(Option<NodeId>, Encoded)>,
    ) {
        let (parent, nodes) = encoded.unzip();
        let depth = anchor.depth + 1 - step.size.nodes;
        let pack = file.push(step.size, depth, (parent.flatten(), anchor.id), step.stored_route(), nodes);
        step.stored.get_or_init(|| pack.reference());
        self.rows.push(pack.address.row(anchor.id));
        if pack.size.tier == 0 {
            // Kept until it is absorbed, which spares a read of a few KB for every stretch.
            let (key, start) = (read::file_of(&self.tree, pack.address), pack.address.head.start);
            let bytes = Bytes::copy_from_slice(&file.bytes[start as usize..]);
            self.tree.context.data.insert(CacheKey::WholePack(key, start), bytes);
        }
    }

    fn upload(&mut self, file: PackFile) -> ((u64, Bytes), RemoteHandle<Result<()>>) {
        let (context, path) = (self.tree.context.clone(), self.tree.key(PACKS).pack(file.name).path());
        self.count += 1;
        self.bytes += file.bytes.len() as u64;
        context.metrics.packed_bytes.inc_by(file.bytes.len() as u64);
        let bytes = Bytes::from(file.bytes);
        let (held, turns) = ((file.name, bytes.clone()), self.upload_turns.clone());
        let upload = async move {
            let _turn = turns.acquire().await;
            context.store.upload(&path, bytes).await
        };
        (held, self.tree.context.runtime.spawn_child(upload))
    }
}

enum Loaded {
    Fresh(Option<NodeId>, Arc<Rows>),
    Stored(Box<Pack>, Bytes),
}

/// Each pack's parent and nodes; `None` for a hole.
async fn encode_all(
    tree: Arc<Tree>,
    uploading: Arc<Uploading>,
    recipes: Vec<(u8, Vec<Ingredient>)>,
) -> Result<Vec<Option<(Option<NodeId>, Encoded)>>> {
    let load_all = |(tier, ingredients): (u8, Vec<Ingredient>)| {
        let loads =
            try_join_all(ingredients.into_iter().map(|ingredient| load(&tree, &uploading, ingredient)));
        async move { Outcome::Ok((tier, loads.await?.into_iter().collect::<Option<Vec<_>>>())) }
    };
    let loaded = try_join_all(recipes.into_iter().map(load_all)).await?;
    let work = || loaded.into_iter().map(|(tier, ingredients)| encode(tier, &ingredients?)).collect();
    Ok(tree.context.runtime.compute(TASK_BYTES, work).await)
}

/// `None` if it is a hole or damaged, which makes a hole of the pack that absorbs it.
async fn load(tree: &Tree, uploading: &Uploading, ingredient: Ingredient) -> Outcome<Option<Loaded>> {
    let stored = match ingredient {
        Ingredient::Fresh { parent, rows } => return Ok(Some(Loaded::Fresh(parent, rows))),
        Ingredient::Stored(stored) => stored,
    };
    let (context, file, span) = (&tree.context, read::file_of(tree, stored.address), stored.span());
    let (address, key) = (stored.address, CacheKey::WholePack(file, span.start));
    // Through the cache, because all the branches of a fork absorb the same packs.
    let read = |trace| {
        let store = context.store.clone();
        let verify = move |read: Fetched| {
            Pack::decode_whole(address, &read.bytes).map(|_| Bytes::copy_from_slice(&read.bytes))
        };
        async move { store.read(&file.path(), span, &trace, verify).await }
    };
    let unsaved = || span.within(uploading.get(&address.file)?, 0).map(Arc::new);
    let bytes = match context.data.take::<Bytes>(&key).or_else(unsaved) {
        Some(kept) => Some(kept),
        None => read::usable(tree, context.indexes.get_or_load(key, &Trace::default(), read).await)?,
    };
    let pack = bytes.and_then(|bytes| Pack::decode_whole(address, &bytes));
    Ok(pack.filter(|(pack, _)| pack.copy.is_some()).map(|(pack, body)| Loaded::Stored(Box::new(pack), body)))
}

fn encode(tier: u8, ingredients: &[Loaded]) -> Option<(Option<NodeId>, Encoded)> {
    let parent = match ingredients {
        [Loaded::Fresh(parent, rows)] => return Some((*parent, Encoded::of(rows, tier))),
        [Loaded::Fresh(parent, _), ..] => *parent,
        [Loaded::Stored(pack, _), ..] => pack.parent,
        [] => return None,
    };
    let mut all = Rows::default();
    for ingredient in ingredients {
        match ingredient {
            Loaded::Fresh(_, rows) => all.extend_from(rows, 0..rows.len()),
            Loaded::Stored(pack, body) => {
                pack.rows(Some(body)).map(|rows| all.extend_from(&rows, 0..rows.len()))?
            }
        }
    }
    Some((parent, Encoded::of(&all, tier)))
}

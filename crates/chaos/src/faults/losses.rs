//! The store loses single objects.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use futures::future::join_all;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::bucket::{Object, Objects};

/// So many follow a slot that is lost.
const LATER_SLOTS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    Data,
    Manifest,
    Levels,
    LevelsManifest,
    Roster,
    Witness,
    Descriptor,
    Receipt,
    StreamName,
    Project,
    /// With all its copies.
    Slot,
    Acks,
}

impl Loss {
    pub const ALL: [Self; 12] = [
        Self::Data,
        Self::Manifest,
        Self::Levels,
        Self::LevelsManifest,
        Self::Roster,
        Self::Witness,
        Self::Descriptor,
        Self::Receipt,
        Self::StreamName,
        Self::Project,
        Self::Slot,
        Self::Acks,
    ];

    /// Calls may get `corrupt` until such an object is put back. Rootline must do without the others.
    pub fn is_needed(self) -> bool {
        matches!(self, Self::Data | Self::Manifest | Self::Descriptor | Self::Receipt | Self::Slot)
    }

    /// A stream's name is written again only when somebody asks for it.
    fn is_put_back(self) -> bool {
        self.is_needed() || self == Self::StreamName
    }

    pub fn of(key: &str, tree: &str) -> Option<Self> {
        Some(match Vec::from_iter(key.split('/'))[..] {
            ["trees", _, "levels" | "runs", "data", ..] => Self::Levels,
            ["trees", _, "levels" | "runs", "manifest"] => Self::LevelsManifest,
            ["trees", _, _, "data", ..] => Self::Data,
            ["trees", _, _, "manifest"] => Self::Manifest,
            ["members", ..] => Self::Roster,
            ["witnesses", ..] => Self::Witness,
            ["catalog", name] if name == tree => Self::Descriptor,
            ["trees", _, _, "log", _] => Self::Receipt,
            ["trees", _, "streams" | "names", _] => Self::StreamName,
            ["projects", _] => Self::Project,
            ["log-a" | "log-b" | "log-c", ..] => Self::Slot,
            ["acks", ..] => Self::Acks,
            _ => return None,
        })
    }

    /// Strikes one object of the cluster, or of the tree with this name and folder. Says which.
    pub async fn strike(
        self,
        objects: &Objects,
        (tree, folder): (&str, &str),
        until: Instant,
    ) -> Option<String> {
        while Instant::now() < until {
            let mut listed = objects.list("").await.unwrap_or_default();
            listed.retain(|it| Self::of(&it.key, tree) == Some(self));
            listed.retain(|it| it.key.starts_with(folder) || !it.key.starts_with("trees/"));
            listed.shuffle(&mut rand::rng());
            let copies = match self {
                Self::Slot => copies_of_a_recent_slot(&listed),
                _ => listed.last().into_iter().collect(),
            };
            let take = async |object| Some((object, objects.take(object).await?));
            let taken = Vec::from_iter(join_all(copies.into_iter().map(take)).await.into_iter().flatten());
            if let Some(key) = taken.first().map(|(object, _)| object.key.clone()) {
                sleep_until(until).await;
                for (object, bytes) in taken.into_iter().filter(|_| self.is_put_back()) {
                    objects.put_back(object, bytes).await;
                }
                return Some(key);
            }
            sleep(Duration::from_millis(500)).await;
        }
        None
    }
}

/// It is likely to be acknowledged, and not merged yet.
fn copies_of_a_recent_slot(listed: &[Object]) -> Vec<&Object> {
    let places = || listed.iter().filter(|object| object.is_slot()).filter_map(Object::place);
    let log = places().next().map(|(log, _)| log);
    let recent =
        BTreeSet::from_iter(places().filter(|place| Some(place.0) == log)).into_iter().nth_back(LATER_SLOTS);
    listed.iter().filter(|object| object.place() == recent).collect()
}

/// Deletes one key of every other place of each log, soon after it is written, and never a second one. Gives those keys.
pub async fn lose_copies(objects: &Objects, until: Instant) -> Vec<String> {
    let (mut seen, mut lost) = (HashSet::new(), Vec::new());
    while Instant::now() < until {
        sleep(Duration::from_millis(100)).await;
        let folder = ["log-a/", "log-b/", "log-c/"][rand::random_range(0..3)];
        let mut new = objects.list(folder).await.unwrap_or_default();
        new.retain(|object| seen.insert(object.key[folder.len()..].to_owned()) && rand::random());
        let take = async |object: Object| objects.take(&object).await.and(Some(object.key));
        lost.extend(join_all(new.into_iter().map(take)).await.into_iter().flatten());
    }
    lost
}

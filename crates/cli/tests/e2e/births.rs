//! Random copies among the trees of two clusters, against a model in which a tree is a set of births.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::support::{Ended, World, event, failing_gateway, node};

const STEPS: usize = 24;
/// Two such nodes fill a batch, so that an interruption can leave a part of a stream.
const LARGE_BYTES: usize = 900 << 10;

/// A node as its writer appended it. It is numbered in the order of birth.
struct Born {
    parent: Option<usize>,
    key: Value,
    events: Value,
    column: String,
}

struct Tree<'a> {
    world: &'a World,
    name: String,
    /// From births to ids.
    ids: BTreeMap<usize, u64>,
}

struct Model<'a> {
    random: StdRng,
    born: Vec<Born>,
    trees: Vec<Tree<'a>>,
    /// From the ids of all trees, which are drawn and so differ.
    births: BTreeMap<u64, usize>,
    /// For a source and a target, the token of the last export that was imported.
    since: BTreeMap<(usize, usize), String>,
    /// Some files lack the column, as those of 0.9.0 do. A doubt may then be refused.
    has_old_files: bool,
    /// The commands so far, for a failure's message.
    history: Vec<String>,
}

impl<'a> Model<'a> {
    async fn run(worlds: [&'a World; 2], seed: u64, has_old_files: bool) {
        let tree = |(number, world): (usize, usize)| Tree {
            world: worlds[world],
            name: format!("s{seed}-t{number}"),
            ids: BTreeMap::new(),
        };
        let mut model = Model {
            random: StdRng::seed_from_u64(seed),
            born: Vec::new(),
            trees: [0, 0, 0, 1, 1].into_iter().enumerate().map(tree).collect(),
            births: BTreeMap::new(),
            since: BTreeMap::new(),
            has_old_files,
            history: Vec::new(),
        };
        for _ in 0..STEPS {
            let pair = rand::seq::index::sample(&mut model.random, model.trees.len(), 2);
            let (from, to) = (pair.index(0), pair.index(1));
            if model.trees[from].ids.is_empty() || model.random.random() {
                model.grow(from).await;
            }
            model.carry(from, to).await;
        }
    }

    /// Most nodes look like a sibling.
    async fn grow(&mut self, tree: usize) {
        let (Tree { world, name, ids }, random) = (&mut self.trees[tree], &mut self.random);
        let (http, mut batch) = (world.http(), Vec::new());
        let first = http.open(name).await;
        let origin = http.get(&format!("{name}/incarnation")).await["origin"].take();
        for id in first..first + random.random_range(1..6) {
            let parent = ids.keys().copied().choose(random).filter(|_| random.random_bool(0.8));
            let body = if random.random_bool(0.06) { "x".repeat(LARGE_BYTES) } else { "kill".into() };
            let mut node = node(id, parent.map(|parent| ids[&parent]), &[event("fault", None, &body)]);
            node["key"] = json!([None, None, None, Some("boot"), Some("")].choose(random));
            let column = format!("{}-{id:019}", origin.as_str().unwrap());
            ids.insert(self.born.len(), id);
            self.births.insert(id, self.born.len());
            self.born.push(Born { parent, key: node["key"].clone(), events: node["events"].clone(), column });
            batch.push(node);
        }
        http.append(name, &batch).await.assert_ok();
    }

    async fn carry(&mut self, from: usize, to: usize) {
        let (words, named, since) = self.prepare(from, to).await;
        let (world, before) = (self.trees[to].world, BTreeSet::from_iter(self.trees[to].ids.keys().copied()));
        let mut command = world.program().command(&Vec::from_iter(words.iter().map(String::as_str)));
        let is_interrupted = self.random.random_bool(0.15);
        if is_interrupted {
            let (appends, loses_reply) = (self.random.random_range(0..3), self.random.random());
            command.env("ROOTLINE_URL", failing_gateway(world.http(), appends, loses_reply).await);
        }
        let Ended { code, stdout, stderr } = Ended::of(&mut command).await;
        self.history.push(format!("{words:?}: {stderr}"));
        let (after, all, history) = (self.check(to).await, &before | &named, self.history.concat());
        if code == Some(0) {
            assert_eq!(after, all, "{history}");
            self.since.extend(since.map(|since| ((from, to), since)));
            for (copy, leaf) in stdout.lines().zip(&words[3..]) {
                assert_eq!(
                    self.births[&copy.parse().unwrap()],
                    self.births[&leaf.parse().unwrap()],
                    "{history}"
                );
            }
        } else if self.has_old_files && stderr.contains("cannot be told apart") {
            assert_eq!(after, before, "{history}");
        } else {
            assert!(is_interrupted && stderr.contains("the gateway fails"), "{history}");
            assert!(before.is_subset(&after) && after.is_subset(&all), "{history}");
        }
    }

    /// The command that brings some nodes over, their births, and the token that a next export may use.
    async fn prepare(&mut self, from: usize, to: usize) -> (Vec<String>, BTreeSet<usize>, Option<String>) {
        let (source, target, random) = (&self.trees[from], &self.trees[to], &mut self.random);
        let way = *["export", "export", "path", "paths", "copy-paths", "copy-paths"].choose(random).unwrap();
        let count = if way == "export" {
            source.ids.len()
        } else if way == "path" {
            1
        } else {
            3
        };
        let leaves = source.ids.keys().copied().choose_multiple(random, count);
        let named =
            leaves.iter().flat_map(|&leaf| successors(Some(leaf), |&node| self.born[node].parent)).collect();
        let leaves = leaves.iter().map(|leaf| source.ids[leaf].to_string());
        if way == "copy-paths" && std::ptr::eq(source.world, target.world) {
            let words = [way, &source.name, &target.name].map(String::from).into_iter();
            return (words.chain(leaves).collect(), named, None);
        }
        let is_old = self.has_old_files && random.random_bool(0.3);
        let format =
            if is_old { "jsonl" } else { ["csv", "jsonl", "json", "parquet"].choose(random).unwrap() };
        let file = source.world.dir.path().join(format!("{}.{format}", source.name)).display().to_string();
        let mut words =
            Vec::from([way.trim_start_matches("copy-"), &source.name, "-o", &file].map(String::from));
        match self.since.get(&(from, to)).filter(|_| random.random_bool(0.8)) {
            _ if way != "export" => words.extend(leaves),
            since => words.extend(since.map(|since| format!("--since={since}"))),
        }
        let said = source.world.program().run(&Vec::from_iter(words.iter().map(String::as_str))).await;
        assert_eq!(said.code, Some(0), "{}", said.stderr);
        self.history.push(format!("{words:?}, without births: {is_old}\n"));
        if is_old {
            let cut = |line: &str| format!("{}}}\n", line.rsplit_once(r#","birth":"#).unwrap().0);
            std::fs::write(
                &file,
                String::from_iter(std::fs::read_to_string(&file).unwrap().lines().map(cut)),
            )
            .unwrap();
        }
        let since =
            said.stderr.split_once("--since ").map(|(_, rest)| rest.split('`').next().unwrap().into());
        (["import", &target.name, &file].map(String::from).into(), named, since)
    }

    /// Checks that the tree has each birth once, with its parent and content. Returns the births.
    async fn check(&mut self, tree: usize) -> BTreeSet<usize> {
        let (Tree { world, name, ids }, history) = (&mut self.trees[tree], self.history.concat());
        let mut nodes = world.program().json(&["export", name, "-o", "-"]).await["nodes"].take();
        let nodes = nodes.as_array_mut().unwrap();
        nodes.sort_by_key(|node| node["depth"].as_u64());
        let number =
            |text: &Value| text.as_str().map(|text| text.rsplit('-').next().unwrap().parse().unwrap());
        ids.clear();
        for node in nodes {
            let (id, birth) = (number(&node["id"]).unwrap(), self.births[&number(&node["birth"]).unwrap()]);
            let Born { parent, key, events, column } = &self.born[birth];
            assert_eq!(*self.births.entry(id).or_insert(birth), birth, "{name}: {id} has changed\n{history}");
            assert_eq!(ids.insert(birth, id), None, "{name} has {id} twice\n{history}");
            assert_eq!(number(&node["parent"]), parent.map(|parent| ids[&parent]), "{name}: {id}\n{history}");
            assert!((&node["key"], &node["events"]) == (key, events), "{name}: {id}\n{history}");
            let is_unknown = self.has_old_files && node["birth"].as_str().unwrap().starts_with("00000000");
            assert!(is_unknown || node["birth"] == *column, "{name}: {id}\n{history}");
        }
        ids.keys().copied().collect()
    }
}

/// `ROOTLINE_TEST_SEED` gives another first seed.
async fn run_seeds(has_old_files: bool) {
    let (here, there) = &tokio::join!(World::start(), World::start());
    let first = std::env::var("ROOTLINE_TEST_SEED").map_or(0, |seed| seed.parse().unwrap());
    join_all((first..first + 8).map(|seed| Model::run([here, there], seed, has_old_files))).await;
}

#[tokio::test]
async fn after_any_copies_and_interruptions_a_tree_has_each_birth_once() {
    run_seeds(false).await;
}

#[tokio::test]
async fn files_without_births_give_the_right_tree_or_are_refused() {
    run_seeds(true).await;
}

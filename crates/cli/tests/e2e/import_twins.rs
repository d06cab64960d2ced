//! Imports and copies keep a tree's shape, however many of its siblings look alike.

use std::collections::{BTreeSet, HashMap};

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::{World, event, ids_of, node};

/// A tree, with each node's id and its parent's number. All nodes have one of two events, and no key.
struct Source<'a> {
    world: &'a World,
    tree: String,
    nodes: Vec<(u64, Option<usize>, bool)>,
}

impl<'a> Source<'a> {
    fn new(world: &'a World, tree: &str) -> Source<'a> {
        Source { world, tree: tree.into(), nodes: Vec::new() }
    }

    async fn add(&mut self, nodes: impl IntoIterator<Item = (Option<usize>, bool)>) {
        let (http, mut batch) = (self.world.http(), Vec::new());
        for (id, (parent, look)) in (http.open(&self.tree).await..).zip(nodes) {
            let events = [event("fault", None, &look.to_string())];
            batch.push(node(id, parent.map(|parent| self.nodes[parent].0), &events));
            self.nodes.push((id, parent, look));
        }
        http.append(&self.tree, &batch).await.assert_ok();
    }

    async fn grow(&mut self, random: &mut StdRng) {
        let pick = |node| ((node > 0).then(|| random.random_range(0..node)), random.random());
        self.add(Vec::from_iter((self.nodes.len()..).take(60).map(pick))).await;
    }

    /// A few nodes, of which the first is a root. Often none has an older parent.
    async fn grow_roots(&mut self, random: &mut StdRng) {
        let (first, nodes) = (self.nodes.len(), random.random_range(1..8));
        let oldest_parent = if random.random() { first } else { 0 };
        let pick = |node| {
            let is_child = node > first && random.random_bool(0.8);
            (is_child.then(|| random.random_range(oldest_parent..node)), random.random_bool(0.8))
        };
        self.add(Vec::from_iter((first..).take(nodes).map(pick))).await;
    }

    fn ids(&self, nodes: &[usize]) -> Vec<String> {
        nodes.iter().map(|&node| self.nodes[node].0.to_string()).collect()
    }

    async fn run(&self, words: &[&str], leaves: &[usize]) {
        let ids = self.ids(leaves);
        self.world.program().ok(&[words, &Vec::from_iter(ids.iter().map(String::as_str))].concat()).await;
    }

    async fn copy(&self, target: &str, leaves: &[usize]) {
        self.run(&["copy-paths", &self.tree, target, "--ids"], leaves).await;
    }

    /// Without `leaves`, the whole tree.
    async fn import(&self, target: &str, leaves: &[usize]) {
        let file = &format!("{}.jsonl", self.tree);
        self.run(&[if leaves.is_empty() { "export" } else { "paths" }, &self.tree, "-o", file], leaves).await;
        self.run(&["import", target, file], &[]).await;
    }

    /// Of the paths to these leaves.
    fn shape(&self, leaves: &[usize]) -> String {
        let path = |&leaf: &usize| std::iter::successors(Some(leaf), |&node| self.nodes[node].1);
        let upwards = BTreeSet::from_iter(leaves.iter().flat_map(path)).into_iter().rev().map(|node| {
            let (_, parent, look) = self.nodes[node];
            (node.to_string(), parent.map(|parent| parent.to_string()), look.to_string())
        });
        shape_of(upwards)
    }
}

/// A text that is the same for two forests if they differ only in their ids. Children come before their parents.
fn shape_of(upwards: impl Iterator<Item = (String, Option<String>, String)>) -> String {
    let mut below = HashMap::<Option<String>, Vec<String>>::new();
    let join = |children: Option<Vec<String>>| {
        let mut children = children.unwrap_or_default();
        children.sort();
        children.concat()
    };
    for (id, parent, look) in upwards {
        let subtree = format!("{look}({})", join(below.remove(&Some(id))));
        below.entry(parent).or_default().push(subtree);
    }
    join(below.remove(&None))
}

async fn shape(world: &World, tree: &str) -> String {
    let mut nodes = world.http().get(&format!("{tree}/export")).await["nodes"].as_array().unwrap().clone();
    nodes.sort_by_key(|node| node["depth"].as_u64());
    let text = |value: &serde_json::Value| value.as_str().map(String::from);
    shape_of(nodes.iter().rev().map(|node| {
        (text(&node["id"]).unwrap(), text(&node["parent"]), text(&node["events"][0]["body"]).unwrap())
    }))
}

#[tokio::test]
async fn after_any_imports_and_copies_of_a_growing_tree_the_target_is_what_they_named() {
    let world = &World::start().await;
    let run = async |seed: u64| {
        let (mut source, target) = (Source::new(world, &format!("s{seed}")), &format!("t{seed}"));
        let (random, mut named) = (&mut StdRng::seed_from_u64(seed), Vec::new());
        for step in [seed % 3, seed / 3, 1, 2, 0] {
            source.grow(random).await;
            let all = Vec::from_iter(0..source.nodes.len());
            let some = Vec::from_iter((0..8).map(|_| *all.choose(random).unwrap()));
            match step {
                0 => source.import(target, &[]).await,
                1 => source.import(target, &some).await,
                _ => source.copy(target, &some).await,
            }
            named.extend(if step == 0 { all } else { some });
            assert_eq!(shape(world, target).await, source.shape(&named), "seed {seed}");
        }
    };
    join_all((0..9).map(run)).await;
}

/// A nightly job that brings a copy up to date.
struct Mirror<'a> {
    from: (&'a World, String),
    to: (&'a World, String),
    since: Option<String>,
}

impl Mirror<'_> {
    /// Returns the file's path.
    async fn export(&mut self, format: &str) -> String {
        let (world, tree) = &self.from;
        let file = world.dir.path().join(format!("{tree}.{format}")).display().to_string();
        let since = self.since.iter().flat_map(|since| ["--since", since]);
        world.program().ok(&Vec::from_iter(["export", tree, "-o", &file].into_iter().chain(since))).await;
        let client = rootline_client::Client::new(&world.http().url).unwrap();
        self.since = Some(client.export(tree).await.unwrap().plan.since);
        file
    }

    async fn carry_over(&mut self, format: &str, options: &[&str]) {
        let (file, (world, tree)) = (self.export(format).await, &self.to);
        for _ in 0..2 {
            world.program().ok(&[&["import", tree, &file], options].concat()).await;
            assert_eq!(shape(world, tree).await, shape(self.from.0, &self.from.1).await, "{tree}");
        }
    }
}

#[tokio::test]
async fn copies_of_copies_keep_the_shape_of_a_tree_that_gains_roots() {
    let (here, there) = &tokio::join!(World::start(), World::start());
    let run = async |seed: u64| {
        let trees = [(here, "a"), (here, "b"), (there, "c"), (there, "d")];
        let trees = trees.map(|(world, name)| (world, format!("{name}{seed}")));
        let mut mirrors =
            [0, 1, 2].map(|at| Mirror { from: trees[at].clone(), to: trees[at + 1].clone(), since: None });
        let (mut source, random) = (Source::new(here, &trees[0].1), &mut StdRng::seed_from_u64(seed));
        for format in ["parquet", "csv", "jsonl", "json", "parquet"] {
            source.grow_roots(random).await;
            for mirror in &mut mirrors {
                mirror.since.take_if(|_| random.random_bool(0.2));
                mirror.carry_over(format, &[]).await;
            }
        }
        for (mirror, options) in mirrors.into_iter().zip([&[][..], &["--source", "other"], &[]]) {
            Mirror { from: mirror.to, to: mirror.from, since: None }.carry_over("csv", options).await;
        }
    };
    join_all((0..6).map(run)).await;
}

#[tokio::test]
async fn subtrees_without_their_events_are_known_by_their_ids() {
    let world = &World::start().await;
    let (mut source, program) = (Source::new(world, "s"), world.program());
    source.add(TWINS).await;
    for top in source.ids(&[1, 2, 1]) {
        program.ok(&["export", "s", "--under", &top, "--kinds", "", "-o", "file"]).await;
        program.ok(&["import", "t", "file"]).await;
    }
    assert_eq!(world.http().get("t").await["nodes"], 4);
}

/// A root with twins, of which each has another leaf.
const TWINS: [(Option<usize>, bool); 5] =
    [(None, true), (Some(0), true), (Some(0), true), (Some(1), true), (Some(2), false)];

#[tokio::test]
async fn a_copy_knows_a_new_root_from_an_imported_one() {
    let world = &World::start().await;
    let mut source = Source::new(world, "s");
    source.add([(None, true), (Some(0), true)]).await;
    source.import("t", &[]).await;
    source.add([(None, true), (Some(2), false)]).await;
    source.copy("t", &[3]).await;
    assert_eq!(shape(world, "t").await, shape(world, "s").await);
}

#[tokio::test]
async fn a_copys_new_root_is_new_to_its_source_and_to_other_copies() {
    let world = &World::start().await;
    let [mut source, mut work] = ["s", "work"].map(|tree| Source::new(world, tree));
    source.add(TWINS).await;
    source.import("work", &[]).await;
    for leaf in [4, 3] {
        source.copy("sibling", &[leaf]).await;
    }
    work.add([(None, true), (Some(0), false)]).await;
    let all = world.http().get("work/export").await["nodes"].take();
    for target in ["s", "sibling"] {
        work.copy(target, &[1]).await;
        assert_eq!(shape(world, target).await, shape(world, "work").await, "{target}");
        for node in all.as_array().unwrap() {
            world.program().ok(&["copy-paths", "work", target, "--ids", node["id"].as_str().unwrap()]).await;
        }
        assert_eq!(shape(world, target).await, shape(world, "work").await, "{target}");
    }
}

#[tokio::test]
async fn a_file_of_only_a_copys_new_root_adds_it_to_the_original() {
    let world = &World::start().await;
    let [mut source, mut work] = ["s", "work"].map(|tree| Source::new(world, tree));
    source.add(TWINS).await;
    source.import("work", &[]).await;
    work.add([(None, true), (Some(0), false)]).await;
    for _ in 0..2 {
        work.import("s", &[1]).await;
        assert_eq!(shape(world, "s").await, shape(world, "work").await);
    }
}

#[tokio::test]
async fn roots_that_a_tree_and_its_copy_have_each_gained_stay_apart() {
    let world = &World::start().await;
    let [mut source, mut work] = ["s", "work"].map(|tree| Source::new(world, tree));
    source.add([(None, true)]).await;
    source.import("work", &[]).await;
    source.add([(None, true)]).await;
    work.add([(None, true), (Some(0), false)]).await;
    for _ in 0..2 {
        work.import("s", &[]).await;
        assert_eq!(shape(world, "s").await, "true()true()true(false())", "the roots are merged");
    }
}

#[tokio::test]
async fn a_tree_and_its_copy_that_both_grow_exchange_each_node_once() {
    let world = &World::start().await;
    let run = async |seed: u64| {
        let (mut all, random) = (Source::new(world, &format!("all{seed}")), &mut StdRng::seed_from_u64(seed));
        let mut sides = ["s", "work"].map(|tree| Source::new(world, &format!("{tree}{seed}")));
        let trees = sides.each_ref().map(|side| side.tree.clone());
        all.add([(None, true)]).await;
        sides[0].add([(None, true)]).await;
        sides[0].import(&trees[1], &[]).await;
        let root = world.http().get(&format!("{}/export", trees[1])).await["nodes"][0]["id"].take();
        sides[1].nodes.push((root.as_str().unwrap().parse().unwrap(), None, true));
        // The number in `all` of each side's nodes.
        let mut numbers = [vec![0], vec![0]];
        for _ in 0..3 {
            for (side, numbers) in sides.iter_mut().zip(&mut numbers) {
                let pick =
                    |node: usize| (random.random_range(0..=node).checked_sub(1), random.random_bool(0.8));
                let new = Vec::from_iter((side.nodes.len()..).take(4).map(pick));
                numbers.extend((all.nodes.len()..).take(new.len()));
                all.add(new.iter().map(|&(parent, look)| (parent.map(|parent| numbers[parent]), look))).await;
                side.add(new).await;
            }
            let first = random.random_range(0..2);
            for from in [first, 1 - first] {
                let (side, target) = (&sides[from], &trees[1 - from]);
                match random.random_range(0..3) {
                    0 => side.copy(target, &Vec::from_iter(0..side.nodes.len())).await,
                    1 => {
                        side.import(target, &[side.nodes.len() - 1]).await;
                        side.import(target, &[]).await;
                    }
                    _ => side.import(target, &[]).await,
                }
                assert_eq!(shape(world, target).await, shape(world, &all.tree).await, "seed {seed}");
            }
        }
    };
    join_all((0..8).map(run)).await;
}

#[tokio::test]
async fn paths_that_come_through_other_copies_keep_their_shape() {
    let world = &World::start().await;
    let run = async |seed: u64| {
        let (mut source, target) = (Source::new(world, &format!("s{seed}")), format!("t{seed}"));
        let (random, mut named) = (&mut StdRng::seed_from_u64(seed), Vec::new());
        for _ in 0..8 {
            source.grow_roots(random).await;
            let some = Vec::from_iter((0..3).map(|_| random.random_range(0..source.nodes.len())));
            let (mut from, mut leaves) = (source.tree.clone(), source.ids(&some));
            let between = ["a", "b", "c"].iter().filter(|_| random.random_bool(0.4));
            for to in Vec::from_iter(between.map(|name| format!("{name}{seed}")).chain([target.clone()])) {
                let words =
                    ["copy-paths", &from, &to, "--ids"].into_iter().chain(leaves.iter().map(String::as_str));
                let copies = world.program().ok(&Vec::from_iter(words)).await;
                (from, leaves) = (to, copies.lines().map(String::from).collect());
            }
            named.extend(some);
            assert_eq!(shape(world, &target).await, source.shape(&named), "seed {seed}");
        }
    };
    join_all((0..8).map(run)).await;
}

#[tokio::test]
async fn copies_of_unrelated_trees_share_no_node_and_each_keeps_its_own_forks() {
    let world = &World::start().await;
    let path =
        async |tree: &str, leaf: &str| ids_of(&world.http().get(&format!("{tree}/nodes/{leaf}/path")).await);
    let (random, mut nights) =
        (&mut StdRng::seed_from_u64(0), ["monday", "tuesday"].map(|tree| Source::new(world, tree)));
    let mut pairs = [BTreeSet::new(), BTreeSet::new()];
    for _ in 0..6 {
        for (night, pairs) in nights.iter_mut().zip(&mut pairs) {
            night.grow_roots(random).await;
            let leaves = night.ids(&Vec::from_iter(0..night.nodes.len()));
            let words = ["copy-paths", &night.tree, "t", "--ids"]
                .into_iter()
                .chain(leaves.iter().map(String::as_str));
            for (leaf, copy) in leaves.iter().zip(world.program().ok(&Vec::from_iter(words)).await.lines()) {
                let (path, copied) = (path(&night.tree, leaf).await, path("t", copy).await);
                assert_eq!(path.len(), copied.len());
                pairs.extend(path.into_iter().zip(copied));
            }
            let copies = BTreeSet::from_iter(pairs.iter().map(|(_, copy)| copy));
            assert_eq!((pairs.len(), copies.len()), (night.nodes.len(), night.nodes.len()));
        }
    }
    assert_eq!(world.http().get("t").await["nodes"], pairs[0].len() + pairs[1].len());
}

#[tokio::test]
async fn a_later_export_from_another_cluster_does_not_merge_roots_with_one_key() {
    let (here, there) = &tokio::join!(World::start(), World::start());
    let add_run = async |tree: &str, look: &str| {
        let (first, events) = (here.http().open(tree).await, [event("fault", None, look)]);
        let mut root = node(first, None, &[event("fault", None, "boot")]);
        root["key"] = "boot".into();
        here.http().append(tree, &[root, node(first + 1, Some(first), &events)]).await.assert_ok();
    };
    let mirror = |tree: &str| Mirror { from: (here, tree.into()), to: (there, "t".into()), since: None };
    let mut nightly = mirror("s");
    add_run("s", "a").await;
    nightly.carry_over("parquet", &[]).await;
    add_run("s", "b").await;
    nightly.carry_over("csv", &[]).await;
    assert_eq!(shape(there, "t").await, "boot(a())boot(b())");

    for (tree, look) in [("monday", "a"), ("tuesday", "b")] {
        add_run(tree, look).await;
        there.program().ok(&["import", "archive", &mirror(tree).export("parquet").await]).await;
    }
    assert_eq!(shape(there, "archive").await, "boot(a())boot(b())");
}

/// Writes the file as 0.9.0 did.
fn cut_births(file: &str) {
    let cut = |line: &str| format!("{}\n", line.rsplit_once(',').unwrap().0);
    std::fs::write(file, String::from_iter(std::fs::read_to_string(file).unwrap().lines().map(cut))).unwrap();
}

#[tokio::test]
async fn a_root_without_a_birth_is_new_if_its_tree_or_the_user_says_so() {
    let (here, there) = &tokio::join!(World::start(), World::start());
    let mut source = Source::new(here, "s");
    let mut mirror = Mirror { from: (here, "s".into()), to: (here, "t".into()), since: None };
    for root in [0, 2] {
        source.add([(None, true), (Some(root), root == 0)]).await;
        let file = &mirror.export("csv").await;
        cut_births(file);
        here.program().ok(&["import", "t", file]).await;
        if root > 0 {
            there
                .program()
                .fails(&["import", "t", file], 1, &[&source.ids(&[root])[0], "--source same"])
                .await;
            there.program().ok(&["import", "t", file, "--source", "same"]).await;
        }
        there.program().ok(&["import", "t", file]).await;
    }
    for world in [here, there] {
        assert_eq!(shape(world, "t").await, shape(here, "s").await);
    }
    // A new export gives the saved nodes their births, and so ends all doubt.
    mirror = Mirror { to: (there, "t".into()), since: None, ..mirror };
    for _ in 0..2 {
        mirror.carry_over("parquet", &[]).await;
        source.add([(None, true)]).await;
    }
}

#[tokio::test]
async fn a_saved_node_that_comes_again_with_other_events_or_another_parent_is_refused() {
    let world = &World::start().await;
    let (mut source, program) = (Source::new(world, "s"), world.program());
    source.add(TWINS).await;
    let top = &source.ids(&[1])[0];
    program.ok(&["export", "s", "-o", "whole"]).await;
    for (target, narrowing, cause) in
        [("a", ["--kinds", ""], "other events"), ("b", ["--under", top], "another parent")]
    {
        program.ok(&[&["export", "s", "-o", "part"], &narrowing[..]].concat()).await;
        program.ok(&["import", target, "part"]).await;
        program.fails(&["import", target, "whole"], 1, &[cause, narrowing[0]]).await;
    }
    program.ok(&["import", "c", "whole"]).await;
    assert!(program.ok(&["import", "c", "part"]).await.starts_with("Nothing to add"));
}

#[tokio::test]
async fn a_whole_export_after_a_subtree_is_refused_also_if_either_has_no_births() {
    let world = &World::start().await;
    let (mut source, program) = (Source::new(world, "s"), world.program());
    source.add(TWINS).await;
    program.ok(&["export", "s", "-o", "whole"]).await;
    program.ok(&["export", "s", "--under", &source.ids(&[1])[0], "-o", "part"]).await;
    let (with, without) = (&[][..], &["--columns", "skip=birth"][..]);
    for (target, part, whole) in [("a", without, with), ("b", with, without), ("c", without, without)] {
        program.ok(&[&["import", target, "part"], part].concat()).await;
        program.fails(&[&["import", target, "whole"], whole].concat(), 1, &["another parent"]).await;
        assert_eq!(world.http().get(target).await["nodes"], 2);
    }
}

#[tokio::test]
async fn a_birth_that_is_cut_or_given_to_two_nodes_is_refused() {
    let world = &World::start().await;
    let (mut source, program) = (Source::new(world, "s"), world.program());
    source.add(TWINS).await;
    source.import("copy", &[]).await;
    let export = async |tree| program.ok(&["export", tree, "-f", "csv", "-o", "-"]).await;
    let (csv, of_copy) = (export("s").await, export("copy").await);
    for (file, cause) in [
        (format!("{csv}{of_copy}"), "the same birth"),
        (csv[..csv.len() - 2].into(), "cut short"),
        (csv[..csv.len() - 37].into(), "cut short"),
        (csv[..csv.len() - 38].into(), "cut short"),
    ] {
        world.write("file", file);
        program.fails(&["import", "t", "file"], 1, &[cause]).await;
    }
}

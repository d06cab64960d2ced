//! `raft-campaign SEED NODES` searches a Raft cluster's faults. It prints the tree as CSV, and each crash's true cause on stderr.

mod world;

use std::collections::HashSet;
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};

use fastrand::Rng;
use world::{Crash, FAULTS, World};

struct Search {
    weights: Vec<usize>,
    gap: u32,
}

impl Search {
    fn step(&self, world: &mut World, seed: u64) -> (Option<String>, Option<Crash>) {
        let mut random = Rng::with_seed(seed);
        let fault = self.weights[random.usize(..self.weights.len())];
        let fault = (random.u32(..self.gap) == 0).then(|| world.inject(fault, &mut random));
        let stepped = catch_unwind(AssertUnwindSafe(|| world.step(&mut random)));
        let panicked = |panic: Box<dyn std::any::Any + Send>| {
            let text = panic.downcast_ref::<String>().map_or("panic", |text| text);
            Err((format!("thread 'main' panicked at src/raft_log.rs:292:13:\n{text}"), world.blame))
        };
        (fault, stepped.unwrap_or_else(panicked).err())
    }
}

fn main() {
    let [seed, size] = [1, 2].map(|at| std::env::args().nth(at).unwrap().parse::<u64>().unwrap());
    std::panic::set_hook(Box::new(|_| {}));
    let mut random = Rng::with_seed(seed);
    let weights = (0..FAULTS).flat_map(|fault| vec![fault; 1 << random.u8(..5)]).collect();
    let search = Search { weights, gap: [4, 12, 40, 100][random.usize(..4)] };
    let run_length = [40, 150, 500][random.usize(..3)];
    // 0 forks at new states, 1 anywhere, and 2 also just above crashes.
    let strategy = seed % 3;
    eprintln!("gap {} run {run_length} strategy {strategy}", search.gap);

    let mut out = std::io::BufWriter::new(std::io::stdout().lock());
    writeln!(out, "key,parent_key,kind,body\nk0,,,").unwrap();
    let (mut tree, mut corpus, mut seen) = (vec![(0, 0)], vec![0], HashSet::new());
    while (tree.len() as u64) < size {
        let mut node =
            if strategy == 1 { random.usize(..tree.len()) } else { corpus[random.usize(..corpus.len())] };
        let path = Vec::from_iter(
            std::iter::successors(Some(node), |&at| Some(tree[at].0)).take_while(|&at| at != 0),
        );
        let mut world = World::new();
        for &at in path.iter().rev() {
            if search.step(&mut world, tree[at].1).1.is_some() {
                assert_eq!(at, node, "a replay differs");
                (node, world) = (0, World::new());
            }
        }
        for _ in 0..run_length {
            tree.push((node, random.u64(..)));
            let (parent, key) = (node, tree.len() - 1);
            node = key;
            let (fault, crash) = search.step(&mut world, tree[key].1);
            match fault {
                Some(fault) => writeln!(out, "k{key},k{parent},fault,\"{fault}\"").unwrap(),
                None => writeln!(out, "k{key},k{parent},,").unwrap(),
            }
            if let Some((text, cause)) = crash {
                writeln!(out, "k{key},k{parent},crash,\"{text}\"").unwrap();
                eprintln!("k{key}\t{cause}");
                if strategy == 2 {
                    corpus.push((0..random.u32(5..80)).fold(key, |at, _| tree[at].0));
                }
                break;
            }
            let mut state = world.state();
            state.sort();
            if seen.insert(state) {
                corpus.push(key);
            }
        }
    }
}

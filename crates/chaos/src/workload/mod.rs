//! The clients. They judge nothing: whatever they are told goes into the history, for the checker.

mod board;
mod brancher;
mod fleet;
mod follower;
mod greed;
mod importer;
mod lifecycle;
mod plain;
mod project;
mod readback;
mod reader;
mod relay;
mod retention;
mod rights;
mod stream;
mod surveyor;
mod triage;
mod trunks;
mod wary;
mod withdrawals;
mod writer;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::faults::Family;
use crate::history::{Call, Entry};
use crate::http::{Api, Request};
use board::{Board, Place};
pub use readback::CopyReader;

const DEEP_TRUNKS: usize = 3;
const PROBES: usize = 16;

#[derive(clap::Args, Clone, Debug)]
pub struct Load {
    /// Writers on the main tree
    #[arg(long, default_value_t = 24)]
    writers: usize,
    /// Readers on the main tree
    #[arg(long, default_value_t = 8)]
    readers: usize,
    /// More writers on the main tree, which grow many thin branches from trunks of large batches
    #[arg(long, default_value_t = 0)]
    branchers: usize,
    /// Gives one node in a thousand an event of up to 4 MiB, which compresses well
    #[arg(long)]
    pub large_events: bool,
    /// Asks no SQL, for nodes that were built without it
    #[arg(long)]
    pub no_sql: bool,
    /// Clients that ask the questions across the main tree
    #[arg(long, default_value_t = 2)]
    surveyors: usize,
    /// Clients that hand lineages from stream to stream, without waiting for acknowledgements
    #[arg(long, default_value_t = 2)]
    relays: usize,
    /// Light trees beside the main one. Each is soon dropped, closed or left, and another takes its place
    #[arg(long, default_value_t = 8)]
    trees: usize,
    /// Further trees at a time that grow large, and are then pruned under every question. Others lose their policies
    #[arg(long, default_value_t = 0, value_name = "N")]
    pruned: usize,
    /// Keeps running `import` and `copy-paths` on further trees, and kills some of those runs
    #[arg(long)]
    imports: bool,
    /// Batches of 4.5 MiB in each life of a further tree
    #[arg(long, default_value_t = 0, value_name = "N")]
    heavy: usize,
    /// Grows three trunks to this depth before the load begins
    #[arg(long, default_value_t = 0, default_value_if("overload", "true", "70000"), value_name = "N")]
    pub depth: u32,
    /// Trunks of 5 MiB in a further tree. If they overflow a query node's cache, it must relay paths
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub trunks: usize,
    /// A Python that has Rootline's client, which then reads and writes too
    #[arg(long, value_name = "PROGRAM")]
    python: Option<PathBuf>,
    /// Adds 240 greedy callers. With `--overlap 0`, each refusal must come within 2 s
    #[arg(long, conflicts_with = "url")]
    pub overload: bool,
    /// A client's average pause between calls; 0 is as fast as the cluster answers
    #[arg(long, default_value_t = 100, value_name = "MS")]
    pause_ms: u64,
}

pub struct Workload {
    main: Client,
    clients: Vec<JoinHandle<()>>,
}

impl Workload {
    pub async fn start(
        api: Arc<Api>,
        tree: String,
        load: &Load,
        faults: &[Family],
        can_prune: bool,
        seed: u64,
    ) -> anyhow::Result<Self> {
        let mut main = Client {
            api,
            board: Board::new(tree, Vec::new()),
            side_boards: Arc::default(),
            rng: StdRng::seed_from_u64(seed),
            stop: CancellationToken::new(),
            pause_ms: load.pause_ms,
            dawdling: Duration::ZERO,
            asks_sql: !load.no_sql,
        };
        let create = main.api.insist(main.request(Call::Create { partitions: lifecycle::FIRST_PARTITIONS }));
        match main.api.recorder.deadlines.timeout(crate::http::TIMEOUT, create).await {
            Some(Ok(_)) => {}
            Some(Err(outcome)) => anyhow::bail!("cannot create a tree: {:?}", outcome.problem()),
            None => anyhow::bail!("cannot create a tree: no node answers; the history has each attempt"),
        }
        if faults.contains(&Family::Rollbacks) {
            let mut clients =
                Vec::from_iter((0..load.writers).map(|_| tokio::spawn(main.fork().write_warily())));
            clients.extend((0..load.readers).map(|_| tokio::spawn(main.fork().read_warily())));
            clients.extend((0..load.trees).map(|number| tokio::spawn(main.fork().run_tree_warily(number))));
            clients.extend((0..load.relays).map(|_| tokio::spawn(main.fork().relay_warily())));
            clients.push(tokio::spawn(main.fork().try_old_tokens()));
            return Ok(Self { main, clients });
        }
        if load.depth > 0 || load.overload {
            main.grow_deep_trunks(DEEP_TRUNKS, load.depth.max(1)).await;
        }
        let mut clients = Vec::new();
        if load.trunks > 0 {
            let mut client = main.fork();
            client.grow_wide_tree(load.trunks).await;
            clients.push(tokio::spawn(client.read_trunks()));
        }
        clients.push(tokio::spawn(main.fork().grow()));
        clients.extend(['a', 'b'].map(|label| tokio::spawn(main.fork().drop_and_recreate(label))));
        clients.extend((0..load.writers).map(|_| tokio::spawn(main.fork().write())));
        clients.extend((0..load.readers).map(|_| tokio::spawn(main.fork().read())));
        clients.extend((0..load.branchers).map(|_| tokio::spawn(main.fork().branch())));
        clients.extend((0..load.surveyors).map(|_| tokio::spawn(main.fork().survey())));
        if load.surveyors > 0 {
            clients.extend((0..follower::FOLLOWERS).map(|number| tokio::spawn(main.fork().follow(number))));
            clients.push(tokio::spawn(main.fork().dawdle()));
        }
        clients.extend((load.readers > 0).then(|| tokio::spawn(main.fork().read_by_command())));
        clients.extend((load.heavy > 0).then(|| tokio::spawn(main.fork().run_heavy_trees(load.heavy))));
        clients.extend((0..load.relays).map(|_| tokio::spawn(main.fork().relay())));
        clients
            .extend((0..load.trees).map(|lane| tokio::spawn(main.fork().run_light_trees(lane, can_prune))));
        clients.push(tokio::spawn(main.fork().run_campaign()));
        clients.push(tokio::spawn(main.fork().run_project()));
        clients.extend(can_prune.then(|| tokio::spawn(main.fork().run_trees_with_policies())));
        clients.extend(main.api.tokens.differ().then(|| tokio::spawn(main.fork().lack_rights())));
        for lane in 0..load.pruned {
            clients.push(tokio::spawn(main.fork().prune_large_trees(lane)));
            clients.push(tokio::spawn(main.fork().withdraw_policies(lane)));
        }
        clients.extend(load.imports.then(|| tokio::spawn(main.fork().import_and_copy())));
        if let Some(interpreter) = &load.python {
            clients.push(tokio::spawn(main.fork().write_by_python(interpreter.clone())));
            let python = main.api.start_python(interpreter, &main.board.tree)?;
            clients.push(tokio::spawn(main.fork().read_by_python(python)));
        }
        if faults.iter().any(|family| family.is_timed()) {
            main.api.insist(main.request(Call::Create { partitions: 8 })).await.ok();
            clients.extend((0..PROBES).map(|_| tokio::spawn(main.fork().probe())));
        }
        if load.overload {
            main.api.recorder.record(&Entry::Overloaded { at: main.api.recorder.now() });
            clients.extend((0..greed::ASKERS).map(|_| tokio::spawn(main.fork().ask_greedily())));
            clients.extend((0..greed::APPENDERS).map(|_| tokio::spawn(main.fork().append_greedily())));
        }
        Ok(Self { main, clients })
    }

    pub fn copy_reader(&mut self) -> CopyReader {
        CopyReader(self.main.fork())
    }

    /// Lets each client finish the call that it is retrying, then uses every node once more.
    pub async fn resume(&mut self) {
        self.main.stop.cancel();
        join(self.clients.drain(..)).await;
        self.main.use_every_node().await;
    }

    pub async fn read_back(mut self) {
        self.main.read_back().await;
        self.main.read_side_trees_back().await;
    }
}

struct Client {
    api: Arc<Api>,
    board: Arc<Board>,
    /// One for each life of each tree but the main one.
    side_boards: Arc<Mutex<Vec<Arc<Board>>>>,
    rng: StdRng,
    stop: CancellationToken,
    pause_ms: u64,
    /// How long it keeps an answer's first cursor, or a plan, before it goes on.
    dawdling: Duration,
    asks_sql: bool,
}

impl Client {
    /// Another client of the same tree, with choices of its own.
    fn fork(&mut self) -> Self {
        let rng = StdRng::from_rng(&mut self.rng);
        Self {
            api: self.api.clone(),
            board: self.board.clone(),
            side_boards: self.side_boards.clone(),
            rng,
            stop: self.stop.clone(),
            pause_ms: self.pause_ms,
            dawdling: self.dawdling,
            asks_sql: self.asks_sql,
        }
    }

    fn turn_to(&mut self, tree: String, ghosts: Vec<Place>) {
        self.board = Board::new(tree, ghosts);
        self.side_boards.lock().push(self.board.clone());
    }

    fn request(&self, call: Call) -> Request {
        Request::json(&self.board.tree, call)
    }

    async fn pause(&mut self) {
        tokio::time::sleep(Duration::from_millis(self.rng.random_range(0..=2 * self.pause_ms))).await;
    }

    /// Says whether the whole time passed before the workload was told to stop.
    async fn rest(&self, time: Duration) -> bool {
        self.stop.run_until_cancelled(tokio::time::sleep(time)).await.is_some()
    }
}

async fn join(clients: impl IntoIterator<Item = JoinHandle<()>>) {
    for client in clients {
        client.await.expect("a client does not panic");
    }
}

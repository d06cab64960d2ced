//! The clients. They judge nothing: whatever they are told goes into the history, for the checker.

mod board;
mod brancher;
mod lifecycle;
mod readback;
mod reader;
mod stream;
mod surveyor;
mod writer;

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::history::Call;
use crate::http::{Api, Request};
use board::Board;
pub use readback::CopyReader;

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
    /// Clients that ask the questions across the main tree. As many follow a search in it
    #[arg(long, default_value_t = 2)]
    surveyors: usize,
    /// A client's average pause between calls; 0 is as fast as the cluster answers
    #[arg(long, default_value_t = 100, value_name = "MS")]
    pause_ms: u64,
}

pub struct Workload {
    main: Client,
    clients: Vec<JoinHandle<()>>,
}

impl Workload {
    pub async fn start(api: Arc<Api>, tree: String, load: &Load, seed: u64) -> anyhow::Result<Self> {
        let mut main = Client {
            api,
            board: Board::new(tree, Vec::new()),
            rng: StdRng::seed_from_u64(seed),
            stop: CancellationToken::new(),
            pause_ms: load.pause_ms,
        };
        let create = main.api.insist(main.request(Call::Create { partitions: lifecycle::FIRST_PARTITIONS }));
        match tokio::time::timeout(crate::http::TIMEOUT, create).await {
            Ok(Ok(_)) => {}
            Ok(Err(outcome)) => anyhow::bail!("cannot create a tree: {:?}", outcome.problem()),
            Err(_) => anyhow::bail!("cannot create a tree: no node answers; the history has each attempt"),
        }
        let mut clients = vec![tokio::spawn(main.fork().grow())];
        clients.extend(['a', 'b'].map(|label| tokio::spawn(main.fork().drop_and_recreate(label))));
        clients.extend((0..load.writers).map(|_| tokio::spawn(main.fork().write())));
        clients.extend((0..load.readers).map(|_| tokio::spawn(main.fork().read())));
        clients.extend((0..load.branchers).map(|_| tokio::spawn(main.fork().branch())));
        clients.extend((0..load.surveyors).map(|_| tokio::spawn(main.fork().survey())));
        clients.extend((0..load.surveyors).map(|number| tokio::spawn(main.fork().follow(number))));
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
    }
}

struct Client {
    api: Arc<Api>,
    board: Arc<Board>,
    rng: StdRng,
    stop: CancellationToken,
    pause_ms: u64,
}

impl Client {
    /// Another client of the same tree, with choices of its own.
    fn fork(&mut self) -> Self {
        let rng = StdRng::from_rng(&mut self.rng);
        Self {
            api: self.api.clone(),
            board: self.board.clone(),
            rng,
            stop: self.stop.clone(),
            pause_ms: self.pause_ms,
        }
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

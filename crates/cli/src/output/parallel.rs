//! Works on pieces on several cores.

use std::sync::mpsc::sync_channel;
use std::thread;

use rootline_protocol::Rows;

/// Starting a thread and its heap takes about as long as formatting a third of this.
const BYTES_A_THREAD: usize = 1 << 20;
/// One thread's writes cannot keep up with more.
const MOST_THREADS: usize = 8;

#[derive(Clone, Copy)]
pub struct Threads(pub usize);

impl Threads {
    /// As many as these nodes are worth.
    pub fn for_nodes(pieces: &[Rows]) -> Threads {
        Threads(Threads::for_compressing(pieces).0.min(MOST_THREADS))
    }

    /// The same where little is written.
    pub fn for_compressing(pieces: &[Rows]) -> Threads {
        let worth = pieces.iter().map(Rows::memory_bytes).sum::<usize>() / BYTES_A_THREAD;
        Threads(worth.min(thread::available_parallelism().map_or(1, usize::from)))
    }

    /// What `make` makes of each item, or the error of the first that fails.
    pub fn each<Item: Sync, Made: Send, Error: Send>(
        self,
        items: &[Item],
        make: impl Fn(&Item) -> Result<Made, Error> + Sync,
    ) -> Result<Vec<Made>, Error> {
        let mut all = Vec::new();
        self.in_order(items, make, |made| made.map(|made| all.push(made))).map(|()| all)
    }

    /// Gives `take` what `make` makes of each item, in order. Each thread is at most two items ahead.
    pub fn in_order<'a, Item: Sync, Made: Send, Error>(
        self,
        items: &'a [Item],
        make: impl Fn(&'a Item) -> Made + Sync,
        mut take: impl FnMut(Made) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let threads = self.0.min(items.len());
        if threads < 2 {
            return items.iter().map(make).try_for_each(take);
        }
        thread::scope(|scope| {
            let start = |first: usize| {
                let ((sender, receiver), make) = (sync_channel(1), &make);
                scope.spawn(move || {
                    items[first..].iter().step_by(threads).try_for_each(|item| sender.send(make(item))).ok()
                });
                receiver
            };
            let receivers = Vec::from_iter((0..threads).map(start));
            // A thread that has panicked ends this early, and the scope then panics too.
            receivers
                .iter()
                .cycle()
                .take(items.len())
                .map_while(|made| made.recv().ok())
                .try_for_each(&mut take)
        })
    }
}

//! Formats pieces on all cores.

use std::sync::mpsc::sync_channel;
use std::thread;

/// One thread's writes cannot keep up with more.
const MOST_THREADS: usize = 16;

/// Gives `take` what `make` makes of each item, in order. Each thread is at most two items ahead.
pub fn in_order<Item: Sync, Made: Send, Error>(
    items: &[Item],
    make: impl Fn(&Item) -> Made + Sync,
    mut take: impl FnMut(Made) -> Result<(), Error>,
) -> Result<(), Error> {
    if items.len() < 2 {
        return items.iter().map(make).try_for_each(take);
    }
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS).min(items.len());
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
        receivers.iter().cycle().take(items.len()).map_while(|made| made.recv().ok()).try_for_each(&mut take)
    })
}

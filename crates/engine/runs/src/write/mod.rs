//! The jobs that make a tree's runs. Any compact node may claim any of them in the manifest.
//!
//! ```text
//! partitions' runs --window--> tier 0 --merge--> tier 1 --merge--> tier 2 ...
//! ```
//!
//! A `window` sorts some slots of every partition into a run. Once a tier has enough runs, the manifest lists their `merge`
//! as `ranges` of cells, each of which is a job. `schedule` says what is due, `builder` claims and starts it, and `root` takes
//! its output into the manifest. `pace` and `sharing` keep a slow node from holding the others up. `retry` comes back to what could
//! not be read, `strikes` ends jobs that keep failing, and `repair` has the changes that
//! `rootline verify --repair` makes. `history` has what an earlier release's tree needs besides.
//!
//! What always holds:
//! - A node is in at most one run, and only if its slot is taken.
//! - A job's size does not grow with the backlog.
//! - A job counts what it holds before it decodes or grows. What does not fit its reservation is done in smaller steps, or left to
//!   the blocks.
//! - Appends wait for nothing here. Partitions merge their runs whether or not a window has read them.
//! - A run with a lost or damaged file is forgotten, and its slots are taken again.

mod builder;
mod history;
mod merge;
mod pace;
mod portion;
mod progress;
mod ranges;
pub mod repair;
mod retry;
mod root;
mod schedule;
mod sharing;
mod spine_merge;
mod strikes;
mod window;

pub use builder::Builder;
pub use progress::behind_since_ms;
pub use retry::as_if_done;
use rootline_protocol::Result;

use self::pace::Steps;
use crate::base::Budget;
use crate::catalog::Tree;
use crate::cells::Rules;
use crate::cells::format::Written;
use crate::format::cell_runs::CellFile;
use crate::labels::rules_of_jobs;
use crate::lsm::table::Writer;

/// Payloads and files count their bytes in 32 bits.
const MOST_JOB_BYTES: u64 = 3 << 30;
/// A page takes several times its bytes while it is encoded.
const PAGES_IN_A_JOB: u64 = 32;
/// One that was sent twice is read back. It has one more step's time for each so many bytes.
const STEPS_FOR_AN_UPLOAD: u32 = 2;
const STEP_BYTES: usize = 32 << 20;

/// The files that a job has uploaded.
#[derive(Default)]
struct Stored {
    files: Vec<CellFile>,
    largest_cell: (u32, u64),
}

impl Stored {
    /// A file with no pages is not worth a request.
    async fn upload(writer: &Writer, steps: &Steps, written: Written) -> Result<Stored> {
        let Written { bytes, index, index_at, .. } = written;
        let Some((first, last)) = index.pages.first().zip(index.pages.last()) else {
            return Ok(Stored::default());
        };
        writer.files.storage.metrics.packed_bytes.inc_by(bytes.len() as u64);
        let upload = steps.take(
            STEPS_FOR_AN_UPLOAD + (bytes.len() / STEP_BYTES) as u32,
            writer.file(0, |number| (number, bytes)),
        );
        let (number, (cell, nodes)) = (upload.await?, index.largest_cell());
        let file = CellFile { number, cells: first.first.0..=last.last.0, index_at, nodes: index.nodes() };
        Ok(Stored { files: vec![file], largest_cell: (cell.0, nodes) })
    }

    fn add(&mut self, more: &Stored) {
        self.files.extend_from_slice(&more.files);
        self.files.sort_by_key(|file| file.cells.clone().into_inner());
        self.largest_cell = match (self.largest_cell, more.largest_cell) {
            ((cell, nodes), (other, more)) if cell == other => (cell, nodes + more),
            (own, other) => std::cmp::max_by_key(own, other, |cell| cell.1),
        };
    }
}

/// A node has room for two of its largest jobs, so that one computes while the other waits for the store.
fn most_job_bytes(memory: &Budget) -> u64 {
    (memory.bytes() / 2).min(MOST_JOB_BYTES)
}

/// The smallest node that the server starts has five times this floor.
fn most_merge_bytes(memory: &Budget) -> u64 {
    most_job_bytes(memory).max(2 << 20)
}

fn rules_within(tree: &Tree, memory: &Budget) -> Rules {
    let usual = rules_of_jobs(tree);
    Rules { page_bytes: usual.page_bytes.min((most_job_bytes(memory) / PAGES_IN_A_JOB) as usize), ..usual }
}

//! The load: the history's writers, the live writers and the queriers.

mod crews;
mod feeds;
mod history;
mod leaves;
mod python;
mod queriers;
mod streams;
mod writers;

use anyhow::Result;
use tokio::task::JoinSet;

pub use crews::{Crew, UNEVEN_SPEEDS};
pub use history::write_history;
pub use leaves::{Leaf, LeafClass, Leaves};
pub use python::Python;
pub use queriers::{Answer, ClientCache, Holding, Queriers};
pub use streams::{OPENS_IN_FLIGHT, open_streams};
pub use writers::{Ack, Pace, Writers};

/// Runs the tasks in parallel. The first that fails ends the others.
async fn run_all<T: Send + 'static>(
    tasks: impl IntoIterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    let (mut running, mut results): (JoinSet<_>, _) = (tasks.into_iter().collect(), Vec::new());
    while let Some(result) = running.join_next().await {
        results.push(result??);
    }
    Ok(results)
}

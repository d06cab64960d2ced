//! The request context: what a task works for. A task that it spawns inherits only the stage, since that may outlive
//! the request.

use tokio::time::Instant;

use super::{Caller, Stage};

tokio::task_local! {
    static CONTEXT: Context;
}

#[derive(Clone, Copy)]
pub(super) struct Context {
    /// Gives its priority for the network and the CPU.
    pub stage: Stage,
    /// Who asks, and since when. The request's deadlines count from then.
    pub request: Option<(Caller, Instant)>,
}

impl Context {
    pub fn current() -> Self {
        CONTEXT.try_get().unwrap_or(Context { stage: Stage::Serving, request: None })
    }

    pub fn scope<F: Future>(self, task: F) -> impl Future<Output = F::Output> + use<F> {
        CONTEXT.scope(self, task)
    }
}

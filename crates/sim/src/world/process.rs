//! A simulated process: the engine's [`Host`], whose tasks can be frozen or killed together.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures::future::{BoxFuture, poll_fn};
use parking_lot::Mutex;
use rootline_engine::{Environment, Host};
use rootline_protocol::{Error, Result};
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::{Instant, Sleep, sleep_until};

use super::World;
use super::network::PeerClient;
use super::store_client::StoreClient;

/// How often a task that is ready lets the others go first, to vary their order.
const YIELD_CHANCE: f64 = 0.05;
/// On a slow machine, a job for the pool of threads costs as much as this many steps of a task.
const STEPS_OF_A_JOB: u32 = 20;
/// A process that runs this many steps while no time passes is spinning.
const MOST_STEPS_IN_AN_INSTANT: u64 = 2_000_000;

#[derive(Clone)]
pub struct Process {
    pub name: Arc<str>,
    world: Arc<World>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    dead: bool,
    /// While paused: the tasks to wake on resuming.
    frozen: Option<Vec<Waker>>,
    tasks: Vec<AbortHandle>,
    clock_error_ms: i64,
    busy_time: Duration,
    time_asleep: Duration,
    steps: (Duration, u64),
    /// On a slow machine: what a step costs, and when its one core is next free.
    core: Option<(Duration, Instant)>,
}

impl Process {
    pub fn new(world: &Arc<World>, name: &str) -> Self {
        Process { name: name.into(), world: world.clone(), state: Arc::default() }
    }

    /// The world as this process reaches it.
    pub fn environment(&self) -> Environment {
        let (world, caller) = (self.world.clone(), self.name.clone());
        Environment {
            store: Arc::new(StoreClient { world: world.clone(), caller: caller.clone() }),
            stripes: self.world.store.stripes.lock().unwrap_or(1),
            peers: Arc::new(PeerClient { world, caller }),
            host: Arc::new(self.clone()),
            seed: self.world.dice.roll(0..=u64::MAX),
        }
    }

    /// Runs `work` here. Dropping the call cancels it, as closing a connection does.
    pub async fn call<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        struct CancelOnDrop(AbortHandle);
        impl Drop for CancelOnDrop {
            fn drop(&mut self) {
                self.0.abort();
            }
        }
        let task = self.start(work);
        let _cancel = CancelOnDrop(task.abort_handle());
        task.await.unwrap_or_else(|_| Err(Error::unavailable(format!("{} died", self.name))))
    }

    /// No task takes another step. Requests that are on their way still arrive.
    pub fn kill(&self) {
        let mut state = self.state.lock();
        state.dead = true;
        let tasks = std::mem::take(&mut state.tasks);
        drop(state);
        tasks.iter().for_each(AbortHandle::abort);
    }

    /// A task that has ended keeps its memory until this is called, or its place is needed.
    pub fn forget_ended_tasks(&self) {
        let tasks = &mut self.state.lock().tasks;
        tasks.retain(|task| !task.is_finished());
        tasks.shrink_to_fit();
    }

    pub fn pause(&self) {
        self.state.lock().frozen.get_or_insert_default();
    }

    pub fn resume(&self) {
        let frozen = self.state.lock().frozen.take();
        frozen.into_iter().flatten().for_each(Waker::wake);
    }

    pub fn set_clock_error(&self, ms: i64) {
        self.state.lock().clock_error_ms = ms;
    }

    /// Makes this a slow machine, whose tasks queue for one core and take `step` each time that they run.
    pub fn set_step_time(&self, step: Option<Duration>) {
        self.state.lock().core = step.map(|step| (step, Instant::now()));
    }

    /// Otherwise computing takes no simulated time, so a story says how busy a process has been.
    pub fn add_busy_time(&self, time: Duration) {
        self.state.lock().busy_time += time;
    }

    /// As if the machine had just been suspended for this long, which its timers do not notice.
    pub fn add_time_asleep(&self, time: Duration) {
        self.state.lock().time_asleep += time;
    }

    fn start<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        let process = self.clone();
        let task = self.world.spawn(async move {
            let (mut work, mut turn) = (pin!(work), None);
            let step = |cx: &mut Context<'_>| {
                turn = turn.take().or_else(|| process.queue_for_core(1));
                if let Some(turn) = &mut turn {
                    ready!(turn.as_mut().poll(cx));
                }
                turn = None;
                if process.may_step(cx) { work.as_mut().poll(cx) } else { Poll::Pending }
            };
            poll_fn(step).await
        });
        let mut state = self.state.lock();
        if state.dead {
            task.abort();
        } else {
            if state.tasks.len() == state.tasks.capacity() {
                state.tasks.retain(|task| !task.is_finished());
                state.tasks.reserve(16);
            }
            state.tasks.push(task.abort_handle());
        }
        task
    }

    /// Ends when so many steps are paid for. Timers have whole milliseconds, so less than one is owed.
    fn queue_for_core(&self, steps: u32) -> Option<Pin<Box<Sleep>>> {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let (step, free_at) = state.core.as_mut()?;
        *free_at = now.max(*free_at) + *step * steps;
        state.busy_time += *step * steps;
        let due = *free_at - Duration::from_millis(1);
        (due > now).then(|| Box::pin(sleep_until(due)))
    }

    fn may_step(&self, cx: &Context<'_>) -> bool {
        let mut state = self.state.lock();
        if let Some(frozen) = &mut state.frozen {
            frozen.push(cx.waker().clone());
            return false;
        }
        let now = self.world.now();
        state.steps = (now, if state.steps.0 == now { state.steps.1 + 1 } else { 0 });
        assert!(state.steps.1 < MOST_STEPS_IN_AN_INSTANT, "{} spins without waiting", self.name);
        if self.world.dice.chance(YIELD_CHANCE) {
            cx.waker().wake_by_ref();
            return false;
        }
        !state.dead
    }
}

impl Host for Process {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.start(task);
    }

    fn compute(&self, job: Box<dyn FnOnce() + Send>) {
        // As on a thread pool, a job sometimes finishes after younger ones.
        let queued = self.world.dice.maybe(0.1, || self.world.dice.delay(10));
        let turn = self.queue_for_core(STEPS_OF_A_JOB);
        self.start(async move {
            if let Some(turn) = turn {
                turn.await;
            }
            if let Some(delay) = queued {
                tokio::time::sleep(delay).await;
            }
            job();
        });
    }

    fn busy_time(&self) -> Duration {
        self.state.lock().busy_time
    }

    fn time_asleep(&self) -> Duration {
        self.state.lock().time_asleep
    }

    fn unix_ms(&self) -> u64 {
        self.world.unix_ms().saturating_add_signed(self.state.lock().clock_error_ms)
    }
}

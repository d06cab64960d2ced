//! What one node has seen of another's answers.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::timing::{HEARTBEAT, LATE_AFTER, PROMPT, SILENT_AFTER, SLOW_WINDOW};

#[derive(Clone)]
pub struct Pulse {
    began: Instant,
    /// `None` for a node that is known to be gone.
    heard: Option<Instant>,
    pub has_answered: bool,
    /// The prompt answers of the last `SLOW_WINDOW`.
    prompt: VecDeque<Instant>,
    /// By its own account.
    pub reaches_store: bool,
}

impl Pulse {
    /// A node gets the benefit of the doubt at first.
    pub fn new() -> Self {
        let now = Instant::now();
        Pulse {
            began: now,
            heard: Some(now),
            has_answered: false,
            prompt: VecDeque::new(),
            reaches_store: true,
        }
    }

    pub fn gone() -> Self {
        Pulse { heard: None, ..Pulse::new() }
    }

    pub fn note_answer(&mut self, took: Duration) {
        let now = Instant::now();
        (self.heard, self.has_answered) = (Some(now), true);
        self.prompt.retain(|at| at.elapsed() < SLOW_WINDOW);
        if took < PROMPT {
            self.prompt.push_back(now);
        }
    }

    /// Time in which the observer itself stood still is not the other's silence.
    pub fn excuse(&mut self, stall: Duration) {
        self.heard = self.heard.map(|heard| Instant::now().min(heard + stall));
    }

    pub fn silence(&self) -> Duration {
        self.heard.map_or(Duration::MAX, |heard| heard.elapsed())
    }

    pub fn is_silent(&self) -> bool {
        self.silence() > SILENT_AFTER
    }

    /// Whether it has been watched for long enough to be called slow.
    pub fn is_known(&self) -> bool {
        self.began.elapsed() > SLOW_WINDOW
    }

    pub fn is_slow(&self) -> bool {
        let prompt = self.prompt.iter().filter(|at| at.elapsed() < SLOW_WINDOW).count() as u32;
        !self.reaches_store || (self.is_known() && 5 * prompt * HEARTBEAT < 3 * SLOW_WINDOW)
    }

    /// Whether it has just answered promptly. If not, it may be on its way to being slow or silent.
    pub fn is_prompt(&self) -> bool {
        !self.is_silent() && self.prompt.back().unwrap_or(&self.began).elapsed() < LATE_AFTER
    }

    pub fn is_well(&self) -> bool {
        !self.is_silent() && !self.is_slow()
    }
}

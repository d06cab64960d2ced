//! What one node has seen of another's answers.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::timing::{HEARTBEAT, LATE_AFTER, PROMPT, RECONNECT, SILENT_AFTER, SLOW_WINDOW, STEADY_AFTER};

#[derive(Clone)]
pub struct Pulse {
    began: Instant,
    /// `None` for a node that is known to be gone.
    heard: Option<Instant>,
    pub has_answered: bool,
    /// How often its observer has stood still since its last answer.
    pub stalls_unheard: u32,
    answers: VecDeque<Answer>,
    was_late: Option<Instant>,
    called: Option<Instant>,
    reached: Option<Instant>,
    /// When it last took a new connection, if any are tried, and when it did so after missing some.
    pub connected: Option<Instant>,
    reconnected: Option<Instant>,
}

#[derive(Clone)]
struct Answer {
    at: Instant,
    is_prompt: bool,
    /// The silence that it ended.
    gap: Duration,
}

impl Pulse {
    /// A node gets the benefit of the doubt at first.
    pub fn new() -> Self {
        let now = Instant::now();
        Pulse {
            began: now,
            heard: Some(now),
            has_answered: false,
            stalls_unheard: 0,
            answers: VecDeque::new(),
            was_late: None,
            called: None,
            reached: None,
            connected: None,
            reconnected: None,
        }
    }

    pub fn gone() -> Self {
        Pulse { heard: None, ..Pulse::new() }
    }

    /// For a node whose answer is due now.
    pub fn due() -> Self {
        Pulse { heard: Instant::now().checked_sub(HEARTBEAT), ..Pulse::new() }
    }

    pub fn is_gone(&self) -> bool {
        self.heard.is_none()
    }

    pub fn expect_connections(&mut self) {
        self.connected.get_or_insert_with(Instant::now);
    }

    pub fn note_connection(&mut self) {
        let gap = self.connected.replace(Instant::now()).map(|connected| connected.elapsed());
        self.reconnected = (gap > Some(5 * RECONNECT / 2)).then(Instant::now).or(self.reconnected);
    }

    /// After a fault that all have shared, the first to recover does not count.
    pub fn takes_connections(&self) -> bool {
        let is_steady = self.is_known() && self.reconnected.is_none_or(|at| at.elapsed() > SLOW_WINDOW);
        is_steady && self.connected.is_some_and(|connected| connected.elapsed() < 3 * RECONNECT / 2)
    }

    pub fn note_answer(&mut self, took: Duration) {
        let at = Instant::now();
        let gap = at - self.heard.replace(at).unwrap_or(at);
        if std::mem::replace(&mut self.has_answered, true) && gap > LATE_AFTER {
            self.was_late = Some(at);
        }
        self.stalls_unheard = 0;
        self.answers.retain(|answer| answer.at.elapsed() < SLOW_WINDOW);
        self.answers.push_back(Answer { at, is_prompt: took < PROMPT, gap });
    }

    /// A call of its own is no answer, but shows that it is neither dead nor frozen.
    pub fn note_call(&mut self) {
        self.called = Some(Instant::now());
    }

    pub fn is_calling(&self) -> bool {
        self.called.is_some_and(|called| called.elapsed() <= SILENT_AFTER)
    }

    /// A third member's probe has reached it.
    pub fn note_reached(&mut self) {
        self.reached = Some(Instant::now());
    }

    /// Ranks nodes that do not answer: first those that a third reaches, then those that call.
    pub fn promise(&self) -> (bool, bool) {
        (self.reached.is_some_and(|reached| reached.elapsed() <= 3 * SILENT_AFTER), self.is_calling())
    }

    /// Whether it has given no sign of life at all, while its observer ran.
    pub fn is_unheard(&self) -> bool {
        !self.has_answered && self.called.is_none() && self.was_late.is_none()
    }

    /// Time in which the observer itself stood still is not the other's silence.
    pub fn excuse(&mut self, stall: Duration) {
        self.heard = self.heard.map(|heard| Instant::now().min(heard + stall));
        self.was_late = Some(Instant::now());
        self.stalls_unheard += 1;
    }

    pub fn silence(&self) -> Duration {
        self.heard.map_or(Duration::MAX, |heard| heard.elapsed())
    }

    /// The silence that is too long for this node, by its own record.
    pub fn patience(&self) -> Duration {
        let is_steady = self.is_known() && !self.was_lately_late();
        if is_steady && !self.is_calling() { SILENT_AFTER } else { 2 * SILENT_AFTER }
    }

    pub fn was_lately_late(&self) -> bool {
        self.was_late.is_some_and(|late| late.elapsed() <= STEADY_AFTER)
    }

    pub fn is_silent(&self) -> bool {
        self.silence() > self.patience()
    }

    /// The longest silence that it has lately come back from.
    pub fn longest_gap(&self) -> Duration {
        self.recent().map(|answer| answer.gap).max().unwrap_or_default()
    }

    /// Whether it has been watched for long enough to be called slow.
    pub fn is_known(&self) -> bool {
        self.began.elapsed() > SLOW_WINDOW
    }

    /// The share of recent heartbeats, in percent, that were answered promptly.
    pub fn promptness(&self) -> u32 {
        let prompt = self.recent().filter(|answer| answer.is_prompt).count() as u32;
        let share = 100 * prompt / SLOW_WINDOW.div_duration_f64(HEARTBEAT).round() as u32;
        if self.is_known() { share.min(100) } else { 100 }
    }

    /// Whether it has just answered promptly. If not, it may be on its way to being slow or silent.
    pub fn is_prompt(&self) -> bool {
        let last = self.answers.iter().rfind(|answer| answer.is_prompt);
        !self.is_silent() && last.map_or(self.began, |answer| answer.at).elapsed() < LATE_AFTER
    }

    fn recent(&self) -> impl Iterator<Item = &Answer> {
        self.answers.iter().filter(|answer| answer.at.elapsed() < SLOW_WINDOW)
    }
}

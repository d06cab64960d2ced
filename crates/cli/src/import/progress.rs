//! The progress bar, which shows only on a terminal.

use std::cell::Cell;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub struct Progress {
    pub bar: ProgressBar,
}

impl Progress {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{msg:10} {wide_bar} {percent:>3}% {elapsed:>4}");
        let bar = ProgressBar::no_length().with_style(style.expect("the template is valid"));
        Progress { bar: bar.with_finish(ProgressFinish::AndClear) }
    }

    pub fn begin(&self, stage: &'static str, steps: u64) {
        self.bar.set_position(0);
        self.bar.set_length(steps.max(1));
        self.bar.set_message(stage);
    }

    /// For a loop over rows, where the bar's look at the clock would cost as much as the work.
    pub fn step(&self) {
        const AT_ONCE: u64 = 4096;
        thread_local!(static STEPS: Cell<u64> = const { Cell::new(0) });
        STEPS.set(STEPS.get() + 1);
        if STEPS.get().is_multiple_of(AT_ONCE) {
            self.bar.inc(AT_ONCE);
        }
    }
}

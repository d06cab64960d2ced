//! Sees to it that every stack which tells of the crash shows in its text.
//!
//! | a stack of | the readers see | the text gains |
//! |---|---|---|
//! | a runtime that has a reader | all of it | the line. Also the function, if the text has no stack's |
//! | a sanitizer | the program's own frames | the line, and the functions that the text lacks |
//! | a thread that has not crashed | nothing | nothing |
//! | any other tool | nothing | the heading, the function and the line |

mod blame;
mod bystanders;
mod fields;
mod frame;
mod look;
mod packages;
mod remarks;
mod scan;
mod text;

use serde_json::Value;

use super::envelope::{self, objects};
use crate::signature::{json, pattern};
use look::{Look, content};
use remarks::Remarks;
use scan::{Role, Stack};

pub fn is_a_frame(line: &str) -> bool {
    look::look_of(line, false).is_some_and(|(look, ..)| look > Look::Doubtful)
}

pub fn is_a_familiar_frame(line: &str) -> bool {
    look::frame_in(line, false).is_some_and(|frame| frame.is_familiar)
}

/// The better a frame is understood, the more it counts.
pub fn count_frames(lines: &[&str]) -> usize {
    let frames = scan::stacks(lines).into_iter().flat_map(|stack| stack.frames);
    frames.map(|frame| 1 + usize::from(frame.look > Look::Doubtful) + usize::from(frame.is_familiar)).sum()
}

#[derive(Default)]
pub struct Stacks {
    all: Vec<Stack>,
    remarks: Remarks,
}

impl Stack {
    /// Which of two orders of locks a sanitizer prints first is chance, and its reader takes only that.
    fn is_for_a_reader(&self) -> bool {
        self.look == Look::Managed || self.sanitizer.as_ref().is_some_and(|sort| !sort.contains("lock-order"))
    }
}

impl Stacks {
    /// Gives what the readers are to see of the log.
    pub fn take_from(&mut self, log: &str) -> String {
        if let Some(mut whole @ (Value::Object(_) | Value::Array(_))) = objects::parsed(log) {
            return if self.take_from_fields(&mut whole) { whole.to_string() } else { log.to_owned() };
        }
        let lines = Vec::from_iter(log.lines());
        let (stacks, mut is_hidden, mut is_listed) =
            (scan::stacks(&lines), vec![false; lines.len()], vec![false; lines.len()]);
        for stack in &stacks {
            is_listed[stack.lines.clone()].fill(true);
            if stack.role == Role::Bystander && stack.look != Look::Managed
                || stack.look == Look::Native && !stack.is_for_a_reader()
            {
                is_hidden[stack.lines.clone()].fill(true);
            } else if stack.look == Look::Native {
                for (frame, &at) in stack.frames.iter().zip(&stack.lines_of_frames) {
                    is_hidden[at] = frame.is_standard;
                }
            }
            // The readers would take the place of a C function in Rust's backtrace for a frame of JavaScript.
            for at in stack.lines.clone().skip(1) {
                is_hidden[at] |= scan::is_of_rust(lines[at - 1], lines[at]) && !lines[at].contains(".rs:");
            }
        }
        self.all.extend(stacks.into_iter().filter(|stack| stack.role != Role::Bystander));
        let mut rest = Vec::new();
        for (at, line) in
            lines.iter().copied().enumerate().filter(|(at, line)| !is_hidden[*at] && !is_of_a_debugger(line))
        {
            if objects::parsed(line).is_some_and(|value| value.is_object()) {
                rest.push(self.take_from(line));
                continue;
            }
            if !is_listed[at] {
                self.remarks.note(line, lines.get(at + 1).unwrap_or(&""));
            }
            rest.push(without_thread(line));
        }
        rest.join("\n")
    }

    /// Whether that has changed any.
    fn take_from_fields(&mut self, value: &mut Value) -> bool {
        self.remarks.cited.extend(fields::frame_in(value).filter(|frame| !frame.file.is_empty()));
        let text = match value {
            Value::Object(fields) => {
                let lists =
                    fields.iter().filter_map(|(name, value)| fields::stack_in(name, value.as_array()?));
                self.all.extend(lists);
                return fields.values_mut().fold(false, |any, field| self.take_from_fields(field) | any);
            }
            Value::Array(items) if objects::is_output(items) => json::lines(items),
            Value::Array(items) => {
                // Those in a list are frames, or a history.
                let cited = self.remarks.cited.len();
                let has_changed = items.iter_mut().fold(false, |any, item| self.take_from_fields(item) | any);
                self.remarks.cited.truncate(cited);
                return has_changed;
            }
            Value::String(text) if text.contains(['\n', '\x1b', ':', '#']) => text.clone(),
            _ => return false,
        };
        let rest = self.take_from(&envelope::opened(&text));
        let has_changed = rest != text;
        *value = rest.into();
        has_changed
    }
}

/// Which thread crashes, and how many there are, varies from run to run.
fn without_thread(line: &str) -> String {
    let thread = pattern!(r#"^(Thread [0-9.]+ (".*" )?received|[* ]*thread #[0-9]+, .*(stop reason))"#);
    match thread.captures(line) {
        Some(found) => format!(
            "{}{}",
            found.get(3).map_or("Program received", |words| words.as_str()),
            &line[found[0].len()..]
        ),
        None => line.to_owned(),
    }
}

fn is_of_a_debugger(line: &str) -> bool {
    let chatter = pattern!(
        r"^ ?(\[(New|Switching to|Thread|Current thread) |Using host libthread_db|Thread [0-9.]+( \((Thread|LWP|process) .*| [^ ]*)?:$|"
        r"\((lldb|gdb)\) |  thread #[0-9]+(, name = '[^']*')?$|Process [0-9]+ (launched|stopped)|Current executable set to|Core was generated by|Command: )"
    );
    chatter.is_match(content(line))
}

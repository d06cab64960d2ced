//! A report may list every thread. If nothing shows which one has crashed, they all count.

use std::collections::BTreeSet;

use super::frame::Frame;
use super::look::Look;
use super::scan::{Role, Stack};
use crate::signature::pattern;

pub fn mark(stacks: &mut [Stack], lines: &[&str]) {
    of_debuggers(stacks, lines);
    of_go(stacks, lines);
}

/// The goroutine that has crashed comes first. In a deadlock none runs, and in a timeout only the runtime's.
fn of_go(stacks: &mut [Stack], lines: &[&str]) {
    let (mut has_crashed, mut read) = (false, 0);
    for stack in stacks {
        let above = &lines[std::mem::replace(&mut read, stack.lines.end)..stack.lines.start];
        has_crashed &= !above.iter().any(|line| pattern!("^(panic|fatal error): ").is_match(line));
        if !pattern!(r"^goroutine [0-9]+ .*\]:$").is_match(&stack.heading) {
            continue;
        } else if stack.heading.contains("[running") {
            has_crashed |= stack.frames.iter().any(|frame| !frame.is_standard && !frame.name.contains(' '));
        } else if has_crashed {
            stack.role = Role::Bystander;
        }
    }
}

fn of_debuggers(stacks: &mut [Stack], lines: &[&str]) {
    let names_the_thread = pattern!(r"^Thread ([0-9.]+) .*received signal|^\[Current thread is ([0-9.]+)");
    let crashed = lines.iter().filter_map(|line| Some(names_the_thread.captures(line)?.extract::<1>().1[0]));
    let crashed = BTreeSet::from_iter(crashed);
    let number_of = |stack: &Stack| {
        let thread = pattern!(
            r"(?i-u)^[* -]*(?:(?:current|stack trace of|crashed) )?(?:thread|tid|lwp) #?(0x[0-9a-f]+|[0-9.]+)( ?[(:,\[]|$| crashed)"
        );
        Some(thread.captures(&stack.heading)?[1].to_owned())
    };
    let has_crashed = |stack: &Stack| {
        let says_so =
            pattern!(r"(?i-u)crashed|^current |stop reason = (signal SIG(SEGV|ABRT|BUS|FPE|ILL|TRAP)|EXC_)");
        number_of(stack).is_some_and(|number| {
            crashed.contains(&*number)
                || says_so.is_match(&stack.heading)
                || stack.frames.iter().any(|frame| {
                    pattern!("^(<signal handler|__restore_rt$|(__GI_)?abort$)").is_match(&frame.name)
                })
        })
    };
    // systemd lists the thread that has crashed first.
    let first_of_systemd = stacks.iter().position(|stack| stack.heading.starts_with("Stack trace of thread"));
    let is_known = first_of_systemd.is_some() || stacks.iter().any(has_crashed);
    for at in 0..stacks.len() {
        let stack = &stacks[at];
        let is_idle =
            is_known && number_of(stack).is_some() && !has_crashed(stack) && Some(at) != first_of_systemd;
        let is_repeated = |later: &Stack| {
            later.frames.len() > 1
                && Frame { number: None, ..later.frames[0].clone() }
                    == Frame { number: None, ..stack.frames[0].clone() }
        };
        if is_idle
            || stack.look == Look::Native
                && stack.sanitizer.is_none()
                && stack.frames.len() == 1
                && stacks[at + 1..].iter().take(256).any(is_repeated)
        {
            stacks[at].role = Role::Bystander;
        }
    }
}

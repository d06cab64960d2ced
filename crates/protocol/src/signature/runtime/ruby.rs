//! Ruby's exceptions. The innermost frame comes before the message, and an exception's causes follow its frames.

use super::{Ending, Report, callers};
use crate::signature::message::{beginning, distinct, located, once_each};
use crate::signature::pattern;

/// The last exception, and each that has ended a thread.
pub fn exception(output: &str) -> Option<Report> {
    let heading =
        pattern!(r"(?mR)^([^\t\n]*?:[0-9]+:in [`'][^'\n]+'): (.*) (\([A-Z][A-Za-z0-9_:]*\)|exception)$");
    let headings = Vec::from_iter(output.contains(":in ").then(|| heading.captures_iter(output))?);
    let (mut texts, mut chain, mut end, mut ending) = (Vec::new(), Vec::new(), 0, Ending::PerhapsHandled);
    for (at, found) in headings.iter().enumerate() {
        let (line, [innermost, message, class]) = (found.get(0)?, found.extract().1);
        let above = output[end..line.start()].trim();
        if above.contains(char::is_alphabetic) {
            texts.extend((ending == Ending::Thread).then(|| once_each(chain.drain(..), ", from ")));
            chain.clear();
            let ends_a_thread = above.ends_with("(report_on_exception is true):");
            ending = if ends_a_thread { Ending::Thread } else { Ending::PerhapsHandled };
        }
        let next =
            headings.get(at + 1).and_then(|next| next.get(0)).map_or(output.len(), |next| next.start());
        let below = &output[line.end()..next];
        let callers =
            pattern!(r"(?mR)(^[ \t]+(from .*:in .*|\.\.\. [0-9]+ levels\.\.\.)(\r?\n|$))+").find(below);
        end = line.end() + callers.map_or(0, |callers| callers.end());
        let message = beginning(&[message, &below[..callers.map_or(0, |callers| callers.start())]].concat());
        let message = format!("{message} {class}");
        let frames = [innermost].into_iter().chain(callers.map_or("", |callers| callers.as_str()).lines());
        chain.push(located(&message, place(&message, frames)));
    }
    texts.extend((!chain.is_empty()).then(|| once_each(chain.drain(..), ", from ")));
    Some(Report { text: distinct(texts, "; ")?, end, ending })
}

fn place<'a>(message: &str, frames: impl Iterator<Item = &'a str>) -> Option<String> {
    let frame = pattern!(r"([^\s]+):([0-9]+):in [`'](?:.* in )?([^']+)'");
    let frames = Vec::from_iter(frames.filter_map(|line| Some(frame.captures(line)?.extract::<3>().1)));
    // A method that is written in C has its caller's file and line.
    let is_built_in = |at: usize, method: &str| match method.split_once(['#', '.']) {
        Some((class, _)) => {
            pattern!("^(Kernel|Integer|Float|String|Array|Hash|Range|Enumerable|Class|IO|File|Thread.*)$")
                .is_match(class)
        }
        None => {
            at == 0
                && frames.get(1).is_some_and(|next| next[..2] == frames[0][..2])
                && frames.get(2).is_none_or(|outer| outer[2] != method)
        }
    };
    let own = frames.iter().enumerate().filter(|(at, [file, _, method])| {
        !pattern!("^<internal:|/lib/ruby/|/gems/").is_match(file) && !is_built_in(*at, method)
    });
    let name =
        |[file, _, method]: &[&str; 3]| format!("{method} ({})", file.rsplit('/').next().unwrap_or(file));
    let mut own = own.map(|(_, frame)| name(frame));
    let own = callers::place(message, own.clone()).or_else(|| own.next());
    // A gem may be the program or its library.
    let of_a_gem = frames.first().filter(|[file, ..]| file.contains("/gems/") || own.is_none()).map(name);
    of_a_gem.into_iter().chain(own).reduce(|inner, outer| format!("{inner} under {outer}"))
}

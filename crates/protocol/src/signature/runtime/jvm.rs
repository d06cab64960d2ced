//! The report of a Java machine that has crashed, as in native code.

use super::{Ending, Report};
use crate::signature::message::{end_in, located};
use crate::signature::pattern;

pub fn fatal_error(output: &str) -> Option<Report> {
    let report = output.split_once("# A fatal error has been detected by the Java Runtime Environment:")?.1;
    let (reason, rest) = report.split_once("# JRE version:")?;
    let lines = reason.lines().map(|line| line.trim_start_matches(['#', ' ']).trim_end());
    let message = Vec::from_iter(lines.filter(|line| !line.is_empty())).join(" ");
    let message =
        pattern!(r"( \(0x[0-9a-f]+\) at pc=[^,]*)?, pid=[0-9]+, tid=[0-9a-fx]+").replace(&message, "");
    let frame = pattern!(r"(?mR)^# Problematic frame:\r?\n# [A-Za-z] +(.*)").captures(rest);
    let place = frame.and_then(|frame| function(frame.get(1)?.as_str()));
    Some(Report { text: located(&message, place), end: end_in(output, reason), ending: Ending::Fatal })
}

/// Or the library, if it has no symbols. Whether a method of Java was compiled yet is chance.
fn function(frame: &str) -> Option<&str> {
    let name = pattern!(r"^(?:\[[^ ]+\] +|[0-9]+%? +(?:[cC][12] |jvmci )? *)?\[?([^+(]+)").captures(frame)?;
    Some(name.get(1)?.as_str().trim_end())
}

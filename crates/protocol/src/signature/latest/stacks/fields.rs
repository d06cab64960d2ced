//! The frames that JSON has as values of their own, and not as text.

use serde_json::Value;

use super::frame::Frame;
use super::look::Look;
use super::scan::Stack;
use crate::signature::pattern;

/// Of a list of addresses or of objects, under a name such as `backtrace`.
pub fn stack_in(name: &str, items: &[Value]) -> Option<Stack> {
    pattern!(r"(?i-u)stack|trace(back)?$|frames").find(name)?;
    let frames = Vec::from_iter(items.iter().filter_map(frame_in));
    // The steps for JSON read the names.
    let look = if frames.first()?.name.is_empty() { Look::Native } else { Look::Managed };
    Some(Stack::of(frames, look))
}

pub fn frame_in(item: &Value) -> Option<Frame> {
    let field = |names: &[&str]| names.iter().map(|name| &item[name]).find(|value| !value.is_null());
    let text = |names: &[&str]| field(names).and_then(Value::as_str).unwrap_or_default().to_owned();
    let number = |value: &Value| {
        value.as_u64().or_else(|| u64::from_str_radix(value.as_str()?.strip_prefix("0x")?, 16).ok())
    };
    let line = field(&["line", "lineno", "line_number", "lineNumber"]).and_then(number);
    let frame = Frame {
        look: Look::Managed,
        name: text(&["function", "func", "fn", "method", "name", "symbol"]),
        file: text(&["file", "filename", "fileName", "path"]),
        position: line.and_then(|line| Some((line.try_into().ok()?, None))),
        module: text(&["module", "binary", "object", "package"]),
        address: number(field(&["address", "addr", "pc", "ip", "instruction_addr"]).unwrap_or(item)),
        offset: field(&["offset", "module_offset"])
            .and_then(number)
            .map_or(String::new(), |at| format!("{at:#x}")),
        ..Frame::default()
    };
    (!frame.place().is_empty()).then_some(frame)
}

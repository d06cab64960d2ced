//! A failure in an installed package may be its caller's fault, so the program's function that has led there counts too.
//! The readers see to that for Python, Ruby and JavaScript, and this for Rust, Go and Java.

use super::frame::Frame;
use super::scan::Stack;
use crate::signature::pattern;

/// `None` if the innermost function is the program's, or if only a harness has called the package.
pub fn user<'a>(stack: &'a Stack, text: &str) -> Option<&'a Frame> {
    let mut frames = stack.frames.iter().filter(|frame| !frame.is_standard);
    let innermost = frames.next()?;
    let user = if is_downloaded(innermost) {
        frames.find(|frame| !is_downloaded(frame))
    } else if let Some(name) = panicked_crate(text).filter(|name| is_in_crate(innermost, name)) {
        frames.find(|frame| !is_in_crate(frame, &name))
    } else {
        // Java's frames have no paths, so any other maker's code may be a package.
        let package = maker(innermost)?;
        frames.find(|frame| maker(frame) != Some(package))
    };
    let only_calls = pattern!(
        r"(?i-u:fuzz|harness)|^(akka|io\.(netty|grpc|vertx)|org\.(springframework|eclipse\.jetty|gradle|testng|apache\.(maven|catalina|pekko))|com\.intellij)\."
    );
    user.filter(|user| !only_calls.is_match(&user.name))
}

/// Of a path to a module of Go, a frame keeps what follows the `@`.
fn is_downloaded(frame: &Frame) -> bool {
    pattern!(r"(/registry/src|/git/checkouts|(^|/)vendor|^v[0-9]+\.[0-9][^/]*)/.*\.(rs|go)$")
        .is_match(&frame.file)
}

/// Without debugging information, only the panic's file has a crate's version.
fn panicked_crate(text: &str) -> Option<String> {
    Some(pattern!(r"panicked at ([a-z_-]+)-\x01[^/]*/src/").captures(text)?[1].replace('-', "_"))
}

fn is_in_crate(frame: &Frame, name: &str) -> bool {
    frame.name.trim_start_matches('<').split("::").next() == Some(name)
}

/// As `com.fasterxml`.
fn maker(frame: &Frame) -> Option<&str> {
    let name = frame.name.rsplit('/').next().filter(|_| !frame.file.ends_with(".go"))?;
    Some(pattern!(r"^(org\.apache|com|org|io|net)\.[a-z0-9_]+\.").find(name)?.as_str())
}

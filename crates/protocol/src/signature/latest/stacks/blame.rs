//! Picks the frames that name a bug: the program's innermost one, and its callers for as long as it may not be to blame.
//! Further callers vary within one bug.

use std::collections::BTreeSet;

use super::frame::Frame;
use super::look::Look;
use super::scan::Stack;
use crate::signature::{pattern, revision, runtime};

/// Without symbols, any frame may be a library's.
const MOST_FRAMES: usize = 16;
/// A stack with so many frames is taken to have overflowed, even if its start is shown.
const OVERFLOWING_FRAMES: usize = 200;

impl Frame {
    /// Of a standard library, or of a tool.
    pub fn looks_standard(&self) -> bool {
        let of_files = pattern!(
            r"libsanitizer/|compiler-rt/|/include/c\+\+/|sysdeps/|glibc|/rustc/|libstdc\+\+|-linux-[a-z]+/|^(\./|\.\./)?(nptl|stdlib|assert|malloc|libio|string|stdio-common|csu|signal|intl)/[a-z_-]+\.c$|"
            r"^(vg_replace|hg_intercepts|drd_pthread)|^<frozen |^<internal:|^node:|lib(64)?/(python|pypy)[0-9.]+/[^-]*$|/lib/ruby/|/boost/stacktrace/"
        );
        let of_modules = pattern!(
            r"(^|/)(lib(c|m|pthread|gcc_s|c\+\+|c\+\+abi|stdc\+\+|[a-z]+san|glog|unwind|absl_[a-z_]+|system_[a-z]+)[.-](so|dylib|[0-9])|ld-linux|linux-vdso|vgpreload_)"
        );
        let is_by_name = match self.look {
            _ if self.name.is_empty() || !self.is_familiar => self.name.starts_with("{main"),
            // Cython's functions begin as C's library's do.
            Look::Native => {
                runtime::is_native_library(&self.name) && !self.name.starts_with("__pyx") || self.is_of_libc()
            }
            _ => runtime::is_managed_library(&self.name) || self.name.ends_with("comp>"),
        };
        is_by_name
            || revision::is_a_header_of_the_system(&self.file)
            || of_files.is_match(&self.file)
            || of_modules.is_match(&self.module)
    }

    /// A program may name an inner function as libc does, and then has it in a folder with its `other` sources.
    pub fn is_inner_of(&self, other: &Frame) -> bool {
        let folders =
            [self, other].map(|frame| frame.file.rsplit_once('/').map_or(&*frame.file, |path| path.0));
        self.name.starts_with("__")
            && self.look == Look::Native
            && self.position.is_some()
            && folders[0] == folders[1]
    }

    /// A sanitizer may have linked these into the program. With a file of source, such a name is the program's own.
    fn is_of_libc(&self) -> bool {
        let tools = pattern!(
            r"^(_Z(N?St|N?KSt|N9__gnu_cxx|N6google10LogMessage|N5boost10stacktrace)|(google|absl)::.*(Log|Failure|DumpStack|Backtrace|raw_log)|boost::stacktrace|gnu_cxx::|_start$|\(below|"
            r"(scanf|printf)_common|_[nd]l_|\{main|start_thread$|_pthread_start$|clone3?$|<signal)"
        );
        let functions = pattern!(
            r"^(f(read|write|gets|open|close|flush|getc|putc|seek)|p?(read|write)v?|(recv|send)(from|to|msg)?|v?(f|s|d|as)?(scanf|printf)|"
            r"ato(i|l|ll|f)|strto(l|ll|ul|ull|d|f|k|k_r|imax|umax)|st[rp]n?(cpy|cat|cmp|len|dup|c?spn|pbrk|sep|xfrm|coll|casestr|chrnul|[fp]time|error)|strl(cpy|cat)|"
            r"qsort(_r)?|bsearch|get(line|delim|cwd|env)|gets|b(copy|zero)|mem[a-z]{3,5}|wcs[a-z]{3,4}|wmem[a-z]{3,4}|mbs?to[a-z]+|reallocarray|aligned_alloc|posix_memalign|"
            r"realpath|readlink|[fl]?stat|inet_[a-z]+|backtrace(_symbols(_fd)?)?|kill(pg)?|sigaction|syscall|[mr]?index)(64)?(@.*)?$"
        );
        tools.is_match(&self.name) || self.position.is_none() && functions.is_match(&self.name)
    }

    /// Whether it may do for its caller what has gone wrong. Without a name, any function may.
    fn is_a_helper(&self) -> bool {
        let helpers = pattern!(
            r"(?i-u)(^|[[:punct:] ]|_Z[0-9]+)_*(([a-z]+_?)?(assertf?|(stack|back)_?trace|(signal|sig|segv|crash|fault|failure|terminate)_?handler)|"
            r"(on|handle)_?(signal|sig[a-z]+|segv|crash|fault)|handler|die|fatalf?|panicf?|abort|fail|bug(_on)?|unreachable|raise|throw|error|"
            r"must|require|ensure|expect|check|verify|invariant|(pre|post)condition|(assert|must|require|ensure|expect|check|verify)_?(that|true|false|eq|ne|[lg][te]|equals?|ok|not_?null|fail(ed)?|impl)|"
            r"x?[a-z]?alloc(ate)?|xstrn?dup|(try_?|un|spin_?|mutex_)?lock(er|_guard|guard)?|acquire)(PKc|[iv])?'?$"
        );
        // A call that never returns, at the end of the function before, has the offset 0.
        self.name.is_empty() && self.file.is_empty()
            || self.offset == "0x0"
            || self.look == Look::Native
                && self.is_familiar
                && self.name.starts_with("__")
                && !self.name.starts_with("__pyx")
            || helpers.is_match(&self.name)
            || self.only_fails()
    }

    pub fn only_fails(&self) -> bool {
        let names = pattern!(
            r"(?-u)^([a-z]+_)*([a-z]+[A-Z][a-z]+)?(die|fatal|panic|abort|bail|oops|Die|Fatal|Panic|Abort|Bail)(f|_?[Ee]rror|_?[Ii]mpl|_?[Ww]ith|_?[Mm]sg|_?[Nn]ow|_?[Oo]ut|_?[Ii]f)?$|"
            r"(?i:^(report|raise|throw|on|handle)_?(fatal_?)?(error|failure|bug|crash)$|(assert(ion)?|check)_?fail(ed|ure)?$)"
        );
        names.is_match(self.name.rsplit([':', '.']).next().unwrap_or_default())
    }

    /// Libraries are mostly built without lines and loaded far from the program, and C's has short names.
    fn may_be_of_a_library(&self, stack: &Stack) -> bool {
        let is_installed = pattern!(
            r"^/(usr|lib|opt|nix)|\.so($|\.)|/(std|vendor|third_party|deps|gems|node_modules|site-packages)/"
        );
        let others = || {
            stack.frames.iter().rev().take_while(|frame| *frame != self).filter(|frame| !frame.is_standard)
        };
        let outermost =
            others().find(|frame| !frame.name.is_empty()).or_else(|| others().next()).unwrap_or(self);
        let lacks_its_line = self.look == Look::Native && self.position.is_none();
        is_installed.is_match(&self.module)
            || lacks_its_line && outermost.position.is_some()
            || match stack.sanitizer {
                Some(_) => {
                    lacks_its_line && self.number == Some(0) && pattern!("^[a-z0-9]+$").is_match(&self.name)
                }
                None => is_installed.is_match(&self.file) || self.is_far_from(outermost),
            }
    }

    fn is_far_from(&self, other: &Frame) -> bool {
        self.address.zip(other.address).is_some_and(|(a, b)| a.abs_diff(b) >> 26 > 0)
    }
}

/// Innermost first. Empty if all frames are standard ones.
pub fn blamed(stack: &Stack) -> Vec<Frame> {
    let is_outermost =
        |frame: &Frame| pattern!("^(__libc_start|start_thread$|_start$)").is_match(&frame.name);
    let mut frames =
        &stack.frames[..stack.frames.iter().position(is_outermost).unwrap_or(stack.frames.len())];
    let is_a_trampoline =
        |frame: &Frame| pattern!("^(<signal handler|__restore_rt$|_sigtramp$|killpg$)").is_match(&frame.name);
    // What is above that only reports the signal.
    frames = &frames[frames.iter().rposition(is_a_trampoline).unwrap_or(0)..];
    // Valgrind says what is wrong, and a program that aborts has room to do so.
    let has_another_cause =
        pattern!("^(Invalid|Conditional|Use of|Address|Syscall|Mismatched) | lost in loss record ")
            .is_match(&stack.heading)
            || frames.iter().any(|frame| pattern!("^(__GI_)?abort$").is_match(&frame.name));
    if let Some(cycle) = overflow(frames, stack.frames.len() == frames.len()).filter(|_| !has_another_cause) {
        return vec![cycle];
    }
    let mut blamed = from_the_top(frames.iter(), stack);
    // Without its name, the trampoline looks like any function of C's library that calls back.
    let is_hidden = |frame: &Frame| frame.name.is_empty() && frame.is_standard;
    if let Some(own) = frames.iter().position(|frame| !frame.is_standard)
        && let Some(gap) = frames[own..].iter().take(6).position(is_hidden)
        && frames.len() > own + gap + 3
    {
        blamed.extend(from_the_top(frames[own + gap..].iter(), stack));
    }
    // An unknown tool may begin at either end.
    let is_main = |frame: &Frame| pattern!(r"(?i-u)\bmain\b|top-level|call(ed)? from").is_match(&frame.name);
    let has_an_order = stack.heading.contains("recent")
        || stack.frames[0].number.is_some_and(|first| first <= 1)
        || frames
            .iter()
            .skip(1)
            .rev()
            .take(2)
            .any(|last| is_main(last) || last.position.is_none() && !last.file.is_empty());
    if stack.look == Look::Doubtful && !has_an_order {
        blamed.extend(from_the_top(frames.iter().rev(), stack));
    }
    let mut seen = BTreeSet::new();
    blamed.retain(|frame| seen.insert(frame.place()));
    blamed
}

fn from_the_top<'a>(frames: impl Iterator<Item = &'a Frame>, stack: &Stack) -> Vec<Frame> {
    let mut blamed = Vec::<Frame>::new();
    let is_a_bare_name =
        |frame: &Frame| frame.file.is_empty() && pattern!("^[A-Za-z_][A-Za-z0-9_:.]*$").is_match(&frame.name);
    let has_only_names = stack.look == Look::Doubtful && stack.frames.iter().all(is_a_bare_name);
    // In a language that is not familiar, any file may be a library's.
    let is_of_a_library = |frame: &Frame| {
        !frame.is_familiar && (!has_only_names || frame.is_of_libc() || !runtime::may_be_own(&frame.name))
            || !frame.name.is_empty() && frame.may_be_of_a_library(stack)
    };
    for frame in frames.filter(|frame| !frame.is_standard && !frame.place().is_empty()).take(MOST_FRAMES) {
        // A library's innermost function stands for it, unless that is a helper.
        let stands_for_it = |last: &Frame| {
            let is_the_same = match last.is_familiar {
                true => {
                    last.module == frame.module && (stack.sanitizer.is_none() || last.module.contains(".so"))
                }
                false => last.file == frame.file && !last.file.is_empty(),
            };
            is_the_same && !last.is_far_from(frame) && is_of_a_library(last) && !last.is_a_helper()
        };
        if blamed.last().is_some_and(stands_for_it) && is_of_a_library(frame) {
            continue;
        }
        blamed.push(frame.clone());
        if !frame.is_a_helper() && !is_of_a_library(frame) {
            break;
        }
    }
    blamed
}

/// Which function of a recursion finds the stack full, and where, is chance. So this is the least of its cycle.
fn overflow(frames: &[Frame], may_be_cut: bool) -> Option<Frame> {
    let name = |frame: &Frame| if frame.name.is_empty() { frame.place() } else { frame.name.clone() };
    let own = Vec::from_iter(frames.iter().filter(|frame| !frame.is_standard));
    let names = Vec::from_iter(own.iter().take(64).map(|frame| name(frame)));
    let recurs = |frame: &&&Frame| names.iter().filter(|other| **other == name(frame)).count() >= 5;
    // An address in the innermost function is not that of its call.
    let innermost = own.get(usize::from(own.first()?.name.is_empty()))?;
    let is_endless = frames.len() >= OVERFLOWING_FRAMES || may_be_cut && own.last().filter(recurs).is_some();
    Some(innermost).filter(recurs).filter(|_| is_endless)?;
    let least = (*own.iter().take(64).filter(recurs).min_by_key(|frame| name(frame))?).clone();
    Some(Frame {
        position: None,
        offset: if least.name.is_empty() { least.offset } else { String::new() },
        ..least
    })
}

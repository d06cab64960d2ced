//! Takes a frame apart. What is not understood stays in its name.

use std::ops::Range;

use regex::Regex;

use super::look::Look;
use crate::signature::latest::lines::Position;
use crate::signature::mask::{mask, mask_place};
use crate::signature::{pattern, runtime};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Frame {
    pub look: Look,
    pub number: Option<u32>,
    /// Empty if the program has no symbols.
    pub name: String,
    /// The types that tell overloads apart, with their parentheses.
    pub parameters: String,
    /// With its folders.
    pub file: String,
    pub position: Option<Position>,
    pub module: String,
    pub address: Option<u64>,
    /// Within the function, or without a name within the module.
    pub offset: String,
    /// Whether it is of a language whose standard library is known, and nothing of it is left over.
    pub is_familiar: bool,
    /// Set once the frame is in a stack.
    pub is_standard: bool,
}

/// Each `file:line:column` in the text, in any of its spellings.
pub fn sources_in(text: &str) -> impl Iterator<Item = (Range<usize>, &str, Position)> {
    let source = pattern!(
        r#"(node:[a-z_/]+|[^\s"'(),=@`\[]*[A-Za-z0-9_]\.[A-Za-z][A-Za-z0-9+]{0,5})(?:"?,? (?:on )?line |:line |:| [:@] |\()([0-9]+)(?::([0-9]+))?"#
    );
    let found = pattern!(r"\.[A-Za-z][^ ]* ?([:(@]|line) ?[0-9]|line [0-9]|node:")
        .is_match(text)
        .then(|| source.captures_iter(text));
    found.into_iter().flatten().filter_map(|found| {
        let range = found.get(0).filter(|all| !text[all.end()..].starts_with('x'))?.range();
        let column = found.get(3).and_then(|column| column.as_str().parse().ok());
        Some((range, found.get(1)?.as_str(), (found[2].parse().ok()?, column)))
    })
}

/// Masked, and without its folders.
pub fn name_of_file(path: &str) -> String {
    mask(path.rsplit(['/', '\\']).next().unwrap_or_default())
}

impl Frame {
    /// Of what follows the lead.
    pub fn of(look: Look, text: &str) -> Frame {
        let (mut frame, mut rest) = (Frame { look, ..Frame::default() }, text.to_owned());
        if let Some((range, file, position)) = sources_in(text).last() {
            // Perl and PHP say where the function was called from.
            let is_the_callers =
                text[..range.start].ends_with(") called at ") || text[range.end..].starts_with("): ");
            (frame.file, frame.position) = (file.into(), (!is_the_callers).then_some(position));
            rest.replace_range(range, "");
        }
        if look == Look::Managed {
            let call = pattern!(r"^0x[0-9a-f]+ - |^(async|new) | \[as .*\]|\([^*].*|\($| in :?$")
                .replace_all(&rest, "");
            return Frame { name: runtime::without_hashes(&call), is_familiar: true, ..frame };
        }
        frame.take_addresses(&mut rest);
        let call =
            pattern!(r"^[ ):]+|( (called )?at| in| from| \(\)| \[\]|[ :(,])* *$").replace_all(&rest, "");
        let is_nameless =
            pattern!(r"^(\?+( |$)|[(<](unknown|null)[)>]|___lldb_unnamed|n/a$|$)").is_match(&call);
        let is_a_call =
            pattern!(r"^([A-Za-z_<({~][^/\[]*|[^(]*(\(.*\)[ a-z&]*|>|\[abi:[a-z0-9]+\]))$").is_match(&call);
        let is_of_c = frame.file.is_empty()
            || pattern!(r"\.(c|cc|cpp|cxx|[ch]\+\+|h|hh|hpp|hxx|inl|inc|ipp|tcc|S|mm?|rs|o)$")
                .is_match(&frame.file);
        frame.is_familiar = look == Look::Native && is_of_c && (is_nameless || is_a_call);
        if is_nameless {
            // The offset in a function without a name says little.
            frame.offset.truncate(if call.starts_with("___lldb") { 0 } else { usize::MAX });
        } else if frame.is_familiar && !call.starts_with("<signal handler") {
            frame.name =
                Some(runtime::native_name(&call)).filter(|name| !name.is_empty()).unwrap_or(call.to_string());
            let types = pattern!(r"^[^<(]*(\([^=()]+\))( const)?$").captures(&call);
            frame.parameters =
                types.filter(|_| frame.position.is_some()).map_or(String::new(), |found| found[1].into());
        } else {
            let without_values = pattern!(r"([A-Za-z0-9_>])\([^*].*").replace(&call, "$1");
            frame.name = pattern!(r"^[^A-Za-z_<(\[{]+|^in ").replace_all(&without_values, "").into_owned();
        }
        frame
    }

    /// Also the module and the offset.
    fn take_addresses(&mut self, rest: &mut String) {
        let mut take = |part: &Regex, leaves: &str| -> Option<Vec<String>> {
            let found = part.is_match(rest).then(|| part.captures(rest))??;
            let parts = found.iter().skip(1).flatten().map(|part| part.as_str().to_owned()).collect();
            *rest = part.replace(rest, leaves).into_owned();
            Some(parts)
        };
        take(pattern!(r"\(BuildId: [0-9a-f]*\)|\[(inlined|opt)\]|^(# )?[CV]  "), "");
        let address = pattern!(
            r"(?:^|[\s\[])(?:0x|(?:pc )?0000)([0-9A-Fa-f]+)(?:\]$|:?(?: +(?:in|-|[0-9]+|\(unknown\)) | |$))"
        );
        self.address = take(address, " ").and_then(|digits| u64::from_str_radix(&digits[0], 16).ok());
        // `sim(apply+0xc)`, as glibc has it, or `/sim (apply+12)`.
        let of_glibc = take(pattern!(r"([^ (]+)\(([^ ()]*)\+(0x[0-9a-f]+)\) *$"), "$2");
        if let Some(parts) =
            of_glibc.or_else(|| take(pattern!(r"^ *(/[^ (]+) \(([^/]+)\+([0-9]+)\) *$"), "$2"))
        {
            (self.module, self.offset) = (parts[0].clone(), parts[2].clone());
            return;
        }
        let within = take(
            pattern!(r"[(\[]([^ ()]+) ?\+ ?(0x[0-9a-f]+)[)\]]|^ *([^ (]*/[^ (]+)\+(0x[0-9a-f]+) *$"),
            " ",
        );
        let module = pattern!(
            r"^ *([^ (`!]+)[`!]|\(in ([^ ]+)\)|(?:^| )(?:from|in) ([^ ]*/[^ ]+) *$|^ *([^ (]*/[^ (]+) *$| \[([^ \]]+)\] *$"
        );
        self.module = take(module, " ").unwrap_or_default().concat();
        let offset = take(pattern!(r" ?\+ ?(0x[0-9a-f]+|[0-9]+)(?:/0x[0-9a-f]+)?(?:[ )\]]|$)"), " ");
        self.offset = offset.unwrap_or_default().concat();
        if let Some(parts) = within {
            self.module.clone_from(&parts[0]);
            if pattern!(r"^[ :]*(\?+|<null> <null>|n/a)? *$").is_match(rest) {
                self.offset.clone_from(&parts[1]);
            }
        }
    }

    /// Masked, but for its offset. Empty if nothing is known of it.
    pub fn place(&self) -> String {
        let name = mask_place(&self.name) + &mask_place(&self.parameters);
        match &*name {
            "" if !self.file.is_empty() => name_of_file(&self.file),
            "" if !self.offset.is_empty() => format!("{}+{}", name_of_file(&self.module), self.offset),
            // No loader changes the last three digits. No code lies very low, so there the tool has lost its way.
            "" => self.address.filter(|&at| at > 0xffff).map_or(name, |at| format!("0x…{:03x}", at & 0xfff)),
            _ if self.position.is_none() && !self.offset.is_empty() => format!("{name}+{}", self.offset),
            _ if self.file.is_empty() || name.contains("::") => name,
            _ => format!("{name} ({})", name_of_file(&self.file)),
        }
    }
}

//! Tokens as an operator writes them, in files and variables.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rootline_protocol::validate_tree_name;

use super::{Right, Token, Tokens, Trees};

/// Tokens are never flags, which anyone on the machine can read in the list of processes.
#[derive(Clone, clap::Args)]
pub struct TokenArgs {
    /// Tokens that may read, one a line, each perhaps followed by name=NAME and trees=NAME,PREFIX* [or the tokens in ROOTLINE_READ_TOKEN]
    #[arg(long, value_name = "FILE")]
    read_token_file: Option<PathBuf>,
    /// Tokens that may also create trees and append [or ROOTLINE_APPEND_TOKEN]
    #[arg(long, value_name = "FILE")]
    append_token_file: Option<PathBuf>,
    /// Tokens that may also drop, close and prune trees, and set their policies and partitions [or ROOTLINE_ADMIN_TOKEN]
    #[arg(long, value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
    /// Secrets by which nodes know each other; calls use the first [or ROOTLINE_CLUSTER_TOKEN; default: the admin tokens]
    #[arg(long, value_name = "FILE")]
    cluster_token_file: Option<PathBuf>,
    /// What each pipe among those files held. It cannot be read again.
    #[arg(skip)]
    piped: Arc<Mutex<HashMap<PathBuf, Vec<u8>>>>,
}

impl TokenArgs {
    /// Those that may change.
    pub fn files(&self) -> Vec<PathBuf> {
        let files = [
            &self.read_token_file,
            &self.append_token_file,
            &self.admin_token_file,
            &self.cluster_token_file,
        ];
        files.into_iter().flatten().filter(|&path| !self.piped.lock().contains_key(path)).cloned().collect()
    }

    /// Takes what a running node would, but empty secrets must not leave the node open.
    pub fn load(&self) -> anyhow::Result<Tokens> {
        let tokens = self.reload()?;
        if tokens.is_open() { self.read(false) } else { Ok(tokens) }
    }

    /// Emptying a file revokes its last token.
    pub fn reload(&self) -> anyhow::Result<Tokens> {
        self.read(true)
    }

    fn contents(&self, path: &Path) -> std::io::Result<Vec<u8>> {
        let mut piped = self.piped.lock();
        if let Some(bytes) = piped.get(path) {
            return Ok(bytes.clone());
        }
        let bytes = std::fs::read(path)?;
        if !path.metadata()?.is_file() {
            piped.insert(path.to_owned(), bytes.clone());
        }
        Ok(bytes)
    }

    fn read(&self, may_be_empty: bool) -> anyhow::Result<Tokens> {
        let load = |right: Right, file: &Option<PathBuf>| {
            let variable = format!("ROOTLINE_{}_TOKEN", right.name().to_uppercase());
            let (source, bytes) = match (file, std::env::var_os(&variable)) {
                (Some(path), _) => {
                    let bytes = self.contents(path).with_context(|| format!("reading {}", path.display()))?;
                    (path.display().to_string(), bytes)
                }
                (None, Some(value)) => (variable, value.into_encoded_bytes()),
                (None, None) => return Ok(Vec::new()),
            };
            let check = |tokens: Vec<Token>| {
                let is_cluster = right == Right::Cluster;
                ensure!(!tokens.is_empty() || (may_be_empty && !is_cluster), "there are none");
                ensure!(
                    !is_cluster || tokens.iter().all(|token| token.trees.is_all()),
                    "they cannot be limited to trees"
                );
                Ok(tokens)
            };
            parse(&bytes).and_then(check).with_context(|| format!("the {} tokens in {source}", right.name()))
        };
        Ok(Tokens {
            read: load(Right::Read, &self.read_token_file)?,
            append: load(Right::Append, &self.append_token_file)?,
            admin: load(Right::Admin, &self.admin_token_file)?,
            cluster: load(Right::Cluster, &self.cluster_token_file)?,
        })
    }
}

fn parse(bytes: &[u8]) -> anyhow::Result<Vec<Token>> {
    let text = String::from_utf8_lossy(bytes);
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
    let parse = |(number, line): (u32, &str)| parse_line(line).with_context(|| format!("line {number}"));
    lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')).map(parse).collect()
}

/// An error never quotes the line, which holds a secret.
fn parse_line(line: &str) -> anyhow::Result<Token> {
    const FORM: &str = "expected a token of printable ASCII without spaces, and perhaps name=NAME and \
                        trees=NAME,PREFIX* after it; save a file as UTF-8, not UTF-16";
    let (secret, options) = line.split_once([' ', '\t']).unwrap_or((line, ""));
    ensure!(secret.bytes().all(|byte| byte.is_ascii_graphic()), FORM);
    check_secret(secret)?;
    let words = Vec::from_iter(options.split_whitespace());
    let (name, limit) = match &words[..] {
        [name, limit @ ..] | [limit @ .., name] if name.starts_with("name=") => {
            (Some(&name["name=".len()..]), limit)
        }
        limit => (None, limit),
    };
    ensure!(
        name.is_none_or(|name| !name.is_empty() && !name.contains('*') && !seems_to_go_on(name)),
        "name= takes one word without any of , ; = *, and trees= follows it after a space"
    );
    let trees = match limit {
        [] => Trees::All,
        _ => parse_trees(limit.join(" ").strip_prefix("trees=").context(FORM)?)?,
    };
    Ok(Token { secret: secret.into(), name: name.map(str::to_owned), trees })
}

/// Refuses what is rather a heading, a ruler, another language's comment, or a token with its limit stuck to it.
fn check_secret(secret: &str) -> anyhow::Result<()> {
    // Base64 may begin with one of these.
    let start = secret.strip_prefix(['+', '/', '-', '_']).unwrap_or(secret);
    ensure!(
        start.starts_with(|first: char| first.is_ascii_alphanumeric()) && !secret.ends_with(':'),
        "a token begins with a letter or a digit, and does not end with a colon; a comment begins with #"
    );
    ensure!(
        !seems_to_go_on(secret.trim_end_matches('=')) && !secret.ends_with("trees=") && secret != "name=",
        "a token holds none of , ; = but for padding; name= and trees= follow it on the same line, after a space"
    );
    Ok(())
}

/// Whether a reader could take the word's end for a further option.
fn seems_to_go_on(word: &str) -> bool {
    word.contains([',', ';', '=']) || word.to_ascii_lowercase().contains("trees:")
}

fn parse_trees(list: &str) -> anyhow::Result<Trees> {
    let patterns = list.split(',').map(str::trim);
    let is_valid = |pattern: &str| validate_tree_name(pattern.strip_suffix('*').unwrap_or(pattern)).is_ok();
    ensure!(
        patterns.clone().all(is_valid),
        "trees= takes trees' names, or their beginnings with a * after them"
    );
    Ok(Trees::Only(patterns.map(str::to_owned).collect()))
}

#[cfg(test)]
mod tests {
    use axum::http::HeaderValue;

    use super::*;

    #[test]
    fn a_token_file_reads_the_same_however_it_was_saved() {
        for saved in ["a1\nb2", "a1\nb2\n", "\u{feff}a1\r\nb2\r\n", "\n a1 \n\n\tb2\n"] {
            assert_eq!(parse(saved.as_bytes()).unwrap(), ["a1".into(), "b2".into()]);
        }
        let refusal = |saved: &[u8]| format!("{:#}", parse(saved).unwrap_err());
        assert!(refusal(b"\xff\xfea\x001\x00").contains("UTF-16"));
        for wrong in [
            "s3cret a",
            "s3cret name=",
            "s3cret name=a b",
            "s3cret name=a name=b",
            "name=s3cret",
            "s3cret trees=",
            "s3cret trees=*",
            "s3cret trees=a*b",
            "s3cret\ntrees=a",
            "s3cret,trees=a",
        ] {
            assert!(!refusal(wrong.as_bytes()).contains("s3cret"));
        }
    }

    #[test]
    fn a_comment_is_no_token() {
        let saved = "#\n# the teams' tokens\n#old name=intern\n  ## trees=a\nnew\n";
        assert_eq!(parse(saved.as_bytes()).unwrap(), ["new".into()]);
    }

    #[test]
    fn no_line_gives_more_than_it_seems_to() {
        let decorations =
            ["---", "===", "//", ";", "*", "[team-a]", "team-a:", "<s3cret>", "${TOKEN}", "\"\""];
        let revoked = ["//s3cret", ";s3cret", "--s3cret", "!s3cret", "%s3cret"];
        let limits = [
            "s3cret name=a,trees=a-*",
            "s3cret name=a;trees=a",
            "s3cret name=a,a-1",
            "s3cret name=a-*",
            "s3cret name=a\u{200b}trees=a",
            "s3cret name=a/trees:a",
            "s3cret trees=a, name=team b",
            "s3cret # trees=a",
            "s3cret,tree=a",
            "s3cret:Trees=a",
            "s3cret,team-a",
            "s3cret;trees:a",
        ];
        for line in decorations.iter().chain(&revoked).chain(&limits) {
            let refusal = format!("{:#}", parse(format!("sound\n{line}").as_bytes()).expect_err(line));
            assert!(refusal.contains("line 2") && !refusal.contains("s3cret"), "{refusal}");
        }
    }

    #[test]
    fn tokens_as_programs_make_them_are_taken() {
        for secret in ["3f9ce1", "+ab/c9==", "/ab+c=", "-ab_c", "_ab-c", "a.b.c", "p@ss#w0rd!*"] {
            assert_eq!(parse(secret.as_bytes()).unwrap(), [secret.into()]);
        }
        for line in ["t name=ci@team-a trees=a, b*", "t trees=a ,b* name=ci@team-a"] {
            let (name, trees) = (Some("ci@team-a".into()), Trees::Only(vec!["a".into(), "b*".into()]));
            assert_eq!(parse_line(line).unwrap(), Token { secret: "t".into(), name, trees });
        }
    }

    #[test]
    fn tokens_from_a_pipe_outlast_a_reload() {
        use std::io::Write;
        use std::os::fd::AsRawFd;

        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(b"secret").unwrap();
        drop(writer);
        let args = TokenArgs {
            read_token_file: Some(format!("/dev/fd/{}", reader.as_raw_fd()).into()),
            append_token_file: None,
            admin_token_file: None,
            cluster_token_file: None,
            piped: Arc::default(),
        };
        assert_eq!(args.load().unwrap().read, ["secret".into()]);
        assert_eq!((args.reload().unwrap().read, args.files()), (vec!["secret".into()], vec![]));
    }

    #[test]
    fn a_token_has_each_right_on_the_trees_of_the_lines_that_give_it() {
        let lines = |text: &str| parse(text.as_bytes()).unwrap();
        let tokens =
            Tokens { read: lines("t\ttrees=a, team-*"), admin: lines("t trees=b"), ..Tokens::default() };
        let allowed = |right| {
            let trees = tokens.require(right, "", Some(&HeaderValue::from_static("Bearer t"))).unwrap();
            ["a", "ab", "b", "team-1", "team"].map(|tree| trees.includes(tree))
        };
        assert_eq!(allowed(Right::Read), [true, false, true, true, false]);
        assert_eq!(allowed(Right::Append), [false, false, true, false, false]);
        assert!(tokens.check_between_nodes().is_err(), "a limited admin token stood in for the cluster's");
    }
}

//! The compiler keeps the order of the engine's crates. Inside one, each folder uses only those that its `lib.rs` lists before it.

use std::fs;
use std::path::{Path, PathBuf};

fn files(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

/// Returns how many imports it has seen.
fn check_crate(source: &Path) -> usize {
    let library = fs::read_to_string(source.join("lib.rs")).unwrap();
    let folders: Vec<_> =
        library.lines().filter_map(|line| line.strip_prefix("pub mod ")?.strip_suffix(';')).collect();
    if folders.len() < 2 {
        return 0;
    }
    let layers: Vec<_> =
        library.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('`').next()).collect();
    let mut imports = 0;
    for file in files(source.into()).iter().filter(|file| **file != source.join("lib.rs")) {
        let folder = file.strip_prefix(source).unwrap().with_extension("");
        let own = layers.iter().position(|layer| folder.starts_with(layer));
        let own = own.unwrap_or_else(|| panic!("lib.rs does not list the folder of {}", file.display()));
        let text = fs::read_to_string(file).unwrap();
        let code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
        for used in code.flat_map(|line| line.split("crate::").skip(1)) {
            let used = used.split(|letter: char| !letter.is_alphanumeric() && letter != '_').next().unwrap();
            assert!(!layers[own + 1..].contains(&used), "{} uses crate::{used}", file.display());
            imports += 1;
        }
    }
    imports
}

#[test]
fn layers_only_look_down() {
    let engine = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let sources = fs::read_dir(engine).unwrap().map(|entry| entry.unwrap().path().join("src"));
    let imports: usize = sources.filter(|source| source.is_dir()).map(|source| check_crate(&source)).sum();
    assert!(imports > 100, "only {imports} imports were found");
}

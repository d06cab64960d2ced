//! Each folder of the engine uses only those that `lib.rs` lists before it.

use std::fs;
use std::path::{Path, PathBuf};

fn files(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

#[test]
fn layers_only_look_down() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let table = fs::read_to_string(source.join("lib.rs")).unwrap();
    let layers: Vec<_> =
        table.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('`').next()).collect();
    let mut imports = 0;
    for file in files(source.clone()).iter().filter(|file| **file != source.join("lib.rs")) {
        let folder = file.strip_prefix(&source).unwrap().with_extension("");
        let own = layers.iter().position(|layer| folder.starts_with(layer));
        let own = own.unwrap_or_else(|| panic!("lib.rs does not list the folder of {}", file.display()));
        let text = fs::read_to_string(file).unwrap();
        let code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
        for used in code.flat_map(|line| line.split("crate::").skip(1)) {
            let used = used.split(|letter: char| !letter.is_alphanumeric() && letter != '_').next().unwrap();
            assert!(layers[..=own].contains(&used), "{} uses crate::{used}", file.display());
            imports += 1;
        }
    }
    assert!(imports > 100, "only {imports} imports were found");
}

//! Real trees, against paths that other tools computed from their sources. They are not part of the repository:
//!
//!     ROOTLINE_TEST_TREES=FOLDER cargo test -p rootline --test e2e real_trees -- --ignored

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::support::on_each_store;

#[tokio::test]
#[ignore = "needs ROOTLINE_TEST_TREES, a folder of real trees"]
async fn real_trees_give_their_expected_paths() {
    let dir = PathBuf::from(std::env::var_os("ROOTLINE_TEST_TREES").expect("ROOTLINE_TEST_TREES is set"));
    let dir = dir.canonicalize().expect("the folder exists");
    on_each_store(async |world| {
        let program = world.program();
        for name in ["postgres-history", "chess-openings"] {
            let expected: Value = std::fs::read_to_string(dir.join(format!("{name}.expected.json"))).unwrap().parse().unwrap();
            for file in list(&expected["files"]).iter().map(text) {
                let tree = &file.replace('.', "-");
                program.ok(&["import", tree, dir.join(file).to_str().unwrap()]).await;
                for leaf in list(&expected["leaves"]) {
                    let path = program.json(&["path", tree, "--key", text(&leaf["leaf"])]).await;
                    let keys: Vec<_> = list(&path["nodes"]).iter().map(|node| text(&node["key"])).collect();
                    let digest: String = Sha256::digest(keys.join("\n")).iter().map(|byte| format!("{byte:02x}")).collect();
                    let mut kinds = BTreeMap::<&str, u64>::new();
                    for event in list(&path["nodes"]).iter().flat_map(|node| node["events"].as_array().unwrap()) {
                        *kinds.entry(text(&event["kind"])).or_default() += 1;
                    }
                    let found = json!({"leaf": keys.last(), "path_length": keys.len(), "keys_sha256": digest, "events_by_kind": kinds});
                    assert_eq!(&found, leaf);
                }
                for pair in list(&expected["common_ancestors"]) {
                    let found = program.json(&["ancestor", tree, "--keys", text(&pair["a"]), text(&pair["b"])]).await;
                    assert_eq!(found["depth"], pair["depth"]);
                    if let Some(key) = pair["key"].as_str() {
                        assert_eq!(program.json(&["key", tree, key]).await["ids"], json!([found["id"]]));
                    }
                }
            }
        }
    })
    .await;
}

fn list(value: &Value) -> &Vec<Value> {
    value.as_array().filter(|list| !list.is_empty()).expect("a list with something to check")
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

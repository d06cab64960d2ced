//! `rootline import` saves every row as it was written, once, or refuses the file.

use serde_json::json;

use crate::support::World;

const CSV: &str = "key,parent_key,kind,body\n";

async fn assert_refused(world: &World, file: impl AsRef<[u8]>, options: &[&str], words: &[&str]) {
    world.write("file", file);
    world.program().fails(&[&["import", "refused", "file"], options].concat(), 1, words).await;
}

/// The path to the node `z`.
async fn imported(world: &World, file: impl AsRef<[u8]>, options: &[&str]) -> serde_json::Value {
    let (program, tree) = (world.program(), &format!("t{}", rand::random::<u64>()));
    world.write("file", file);
    program.ok(&[&["import", tree, "file"], options].concat()).await;
    program.content(tree, "z").await
}

#[tokio::test]
async fn no_row_is_taken_for_a_title() {
    let world = World::start().await;
    for above in [
        "a,,log,x\n",
        "a,\n",
        "#1,,log,x\n",
        "key,parent_key,kind,body,score\na,,log,x,1\n",
        "key;parent_key;score\na;;1\n",
        "key, parent_key, score\na, , 1\n",
    ] {
        assert_refused(&world, format!("{above}{CSV}z,\n"), &[], &["line 1", "--titles"]).await;
    }
    let reordered = "key,parent_key\na,r\nparent_key,key\nr,b\n";
    assert_refused(&world, reordered, &["--roots", "unlisted"], &["line 3", "header"]).await;
    let titles = "Run 7, Tuesday\n# seed=1,nodes=2\n,,,\n\n";
    assert_eq!(imported(&world, format!("{titles}{CSV}z,\n"), &[]).await, json!([["z", []]]));
    assert_eq!(
        imported(&world, format!("Run 7,,,\n{CSV}z,\n"), &["--titles", "1"]).await,
        json!([["z", []]])
    );
}

#[tokio::test]
async fn keys_that_were_rounded_are_refused() {
    let world = World::start().await;
    for key in ["9007199254740992.0", "1.2676506002282294e+30", "1.0E16", "\"1,23457E+14\""] {
        assert_refused(&world, format!("{CSV}{key},\n"), &[], &["line 2", "lost digits"]).await;
    }
    for key in ["1e16", "1.2676506002282294e30", "1e999", "Infinity"] {
        assert_refused(&world, format!("{{\"key\": {key}}}"), &[], &["line 1", "lost digits"]).await;
    }
    let names = format!("{CSV}123e4567,\n17723600000000000000.1,123e4567\nz,17723600000000000000.1\n");
    assert_eq!(imported(&world, names, &[]).await[0][0], "123e4567");
    let tiny = r#"[{"key": 1.5e-20}, {"key": 2.5e-20}, {"key": "z", "parent_key": 2.5e-20}]"#;
    assert_eq!(imported(&world, tiny, &[]).await[0][0], "2.5e-20");
}

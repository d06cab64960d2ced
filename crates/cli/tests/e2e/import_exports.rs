//! What `rootline path` exports, `rootline import` reads back.

use serde_json::json;

use crate::support::{World, event, node};

#[tokio::test]
async fn an_exported_path_imports_to_the_same_nodes() {
    let world = World::start().await;
    let (program, first) = (world.program(), world.http().open("t").await);
    let bodies = ["=1+1", "'=1+1", "''-x", "'a", "a;=2", "\t=3", "NULL", " a\r\n\"b\",\\n ", ""];
    let mut events = Vec::from_iter(bodies.map(|body| event("+kind", Some(i64::MIN), body)));
    events.push(json!({"kind": "NA", "body_base64": "+/8="}));
    let keys = [Some("@twin"), None, Some("1.5E+20"), Some("@twin"), Some("leaf")];
    let build = |(id, key): (u64, Option<&str>)| {
        let mut node = node(id, (id > first).then(|| id - 1), if id % 2 == 0 { &events } else { &[] });
        node["key"] = json!(key);
        node
    };
    world.http().append("t", &Vec::from_iter((first..).zip(keys).map(build))).await.assert_ok();
    let original = program.content("t", "leaf").await;

    for format in ["csv", "json", "jsonl", "parquet"] {
        let export = ["path", "t", "leaf", "--format", format, "--output", "file"];
        program.ok(&export).await;
        program.ok(&["import", format, "file"]).await;
        assert_eq!(program.content(format, "leaf").await, original, "{format}");

        for narrowing in [["--nodes", "matching"], ["--last", "2"]] {
            program.ok(&[&export[..], &narrowing].concat()).await;
            program.fails(&["import", "part", "file"], 1, &["a whole path"]).await;
        }
    }
    let csv = program.ok(&["path", "t", "leaf", "--format", "csv"]).await;
    assert!(csv.contains(",\"a;=2\",") && csv.contains(",\"'\t=3\","), "{csv}");
}

#[tokio::test]
async fn rows_that_carry_their_parent_need_not_be_one_path() {
    let world = World::start().await;
    world.write("file", "depth,id,parent,key\n0,5,,r\n1,6,5,a\n2,8,7,c\n1,7,5,\n");
    world.program().ok(&["import", "t", "file"]).await;
    assert_eq!(world.program().content("t", "c").await, json!([["r", []], [null, []], ["c", []]]));
}

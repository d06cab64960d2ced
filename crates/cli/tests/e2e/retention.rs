//! Campaigns end.

use crate::support::{World, chain};

#[tokio::test]
async fn a_closed_tree_refuses_new_nodes_at_every_node_and_is_still_read() {
    let world = World::start().await;
    let (http, program) = (world.http(), world.program());
    let first = http.open("t").await;
    http.append("t", &chain(first..first + 3, None)).await.assert_ok();
    assert_eq!(program.ok(&["close", "t"]).await, "Closed t.\n");
    for http in world.every_node() {
        http.append("t", &chain(first + 3..first + 4, Some(first))).await.refused(409, "closed");
        http.call("POST", "t/streams").await.refused(409, "closed");
        http.append("t", &chain(first..first + 3, None)).await.assert_ok();
        assert_eq!(http.seal("t", first).await, first + 3);
        http.assert_path("t", first..first + 3).await;
        assert_eq!(http.get("t").await["state"], "closed");
    }
    assert!(program.ok(&["trees", "--long"]).await.contains("closed"));
    world.write("t.csv", "key,parent_key,kind,body\na,,log,x\n");
    program.fails(&["import", "t", "t.csv"], 1, &["is closed"]).await;
    program.fails(&["close", "other"], 1, &["no tree named other"]).await;
}

//! The Rust programs in the manual.

use crate::support::World;

#[expect(dead_code, reason = "its `main` uses the default port")]
#[path = "../../../client/examples/simulator.rs"]
mod simulator;
#[expect(dead_code, reason = "its `main` uses the default port")]
#[path = "../../../client/examples/watch_crashes.rs"]
mod watch_crashes;

#[tokio::test(flavor = "multi_thread")]
async fn the_guide_for_simulators_runs_in_rust() {
    let guide = include_str!("../../../../docs/start/simulators.md");
    assert!(guide.contains(include_str!("../../../client/examples/simulator.rs")));
    let world = World::start().await;
    assert_eq!(simulator::simulate(&world.http().url).await.unwrap(), ["wrote 30 blocks"; 2]);
}

#[tokio::test]
async fn the_clients_manual_follows_a_tree_without_an_error() {
    let quoted = include_str!("../../../../docs/reference/rust-client.md")
        .split("```")
        .find_map(|block| block.strip_prefix("rust\n"));
    let example = include_str!("../../../client/examples/watch_crashes.rs");
    assert!(example.replace("\n    ", "\n").contains(quoted.unwrap()));
    let world = World::start().await;
    world.write("t.csv", "key,parent_key,kind,body\na,,crash,oops\n");
    world.program().ok(&["import", "campaign", "t.csv"]).await;
    let client = rootline_client::Client::new(&world.http().url).unwrap();
    tokio::time::timeout(std::time::Duration::from_secs(3), watch_crashes::watch(&client)).await.unwrap_err();
}

//! The Rust program in the guide for simulators.

use crate::support::World;

#[expect(dead_code, reason = "its `main` uses the default port")]
#[path = "../../../client/examples/simulator.rs"]
mod simulator;

#[tokio::test]
async fn the_guide_for_simulators_runs_in_rust() {
    let guide = include_str!("../../../../docs/simulators.md");
    assert!(guide.contains(include_str!("../../../client/examples/simulator.rs")));
    let world = World::start().await;
    assert_eq!(simulator::simulate(&world.http().url).await.unwrap(), ["wrote 30 blocks"; 2]);
}

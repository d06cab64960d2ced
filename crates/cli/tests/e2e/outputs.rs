//! Where a command's request and its output go, and what other programs make of that output.

use std::io::Write;

use crate::support::{Ended, World, event, node};

#[tokio::test]
async fn an_option_both_before_and_after_the_command_is_bad_usage() {
    let world = World::start().await;
    let (program, url) = (world.program(), world.cluster.url());
    world.http().open("t").await;
    for option in ["--url", "--token"] {
        program.fails(&[option, url, "drop", "t", option, url], 2, &[option]).await;
    }
    assert_eq!(program.ok(&["--url", url, "trees", "--token", "any"]).await, "t\n");
}

#[tokio::test]
async fn a_descriptor_is_written_to_and_its_file_is_not_replaced() {
    let world = World::start().await;
    let root = world.http().open("t").await;
    world.http().append("t", &[node(root, None, &[event("crash", None, "x")])]).await.assert_ok();
    let (log_name, root) = (world.dir.path().join("log"), root.to_string());
    let path = world.program().ok(&["path", "t", &root]).await;
    std::os::unix::fs::symlink("/dev/fd/1", world.dir.path().join("link")).unwrap();
    for name in ["/dev/fd/1", "link"] {
        let mut log = std::fs::File::create(&log_name).unwrap();
        writeln!(log, "earlier").unwrap();
        let mut command = world.program().command(&["path", "t", &root, "-o", name]);
        assert!(command.stdout(log.try_clone().unwrap()).spawn().unwrap().wait().await.unwrap().success());
        writeln!(log, "later").unwrap();
        assert_eq!(std::fs::read_to_string(&log_name).unwrap(), format!("earlier\n{path}later\n"));
    }
    let piped = Ended::of(&mut world.program().command(&["path", "t", &root, "-o", "link"])).await;
    assert_eq!(piped.stdout, path);
}

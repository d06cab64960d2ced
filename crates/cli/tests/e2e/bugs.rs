//! From two nights' crashes to a CI job's verdict, on the command line.

use serde_json::{Value, json};

use crate::support::World;

/// A root with a child for each crash, and as many that pass.
fn campaign(crashes: &[(&str, usize)]) -> String {
    let bodies = crashes.iter().flat_map(|&(body, times)| std::iter::repeat_n(body, times));
    let rows = bodies.enumerate().map(|(at, body)| {
        format!("c{at},root,crash,{}\np{at},root,pass,\n", body.replace('#', &(at * 7919).to_string()))
    });
    format!("key,parent_key,kind,body\nroot,,log,boot\n{}", String::from_iter(rows))
}

#[tokio::test]
async fn a_job_fails_for_new_and_returned_bugs_but_not_for_known_ones() {
    let world = World::start().await;
    let program = world.program();
    world.write("1.csv", campaign(&[("lost write #", 9), ("two leaders in term #", 8), ("stale read", 1)]));
    world.write(
        "2.csv",
        campaign(&[("lost write #", 12), ("no account for bob", 4), ("no account for eve", 2)]),
    );
    program.ok(&["import", "raft-1", "1.csv"]).await;
    program.ok(&["import", "raft-2", "2.csv"]).await;
    program.ok(&["rules", "raft-1", "--mask", "bob|eve"]).await;

    let compare = ["bugs", "raft-2", "--against", "raft-1"];
    let bugs = program.json(&compare).await["bugs"].take();
    let rows = bugs.as_array().unwrap().iter().map(|bug| json!([bug["text"], bug["count"], bug["trend"]]));
    let expected = json!([
        ["lost write N", 12, "ongoing"],
        ["no account for N", 6, "new"],
        ["stale read", 0, "unseen"],
        ["two leaders in term N", 0, "gone"]
    ]);
    assert_eq!(Value::from_iter(rows), expected);
    let [lost, fresh] = [0, 1].map(|at| bugs[at]["signature"].as_str().unwrap());
    let found = program.json(&["search", "raft-2", "--signature", fresh]).await;
    assert_eq!(found["nodes"].as_array().unwrap().len(), 6);
    let outcomes =
        program.json(&["outcomes", "raft-2", "c0", "-k", "crash,pass", "--signature", fresh]).await;
    assert_eq!(outcomes["forks"][0]["counts"], json!({"crash": 6, "pass": 18}));

    let job = [&compare[..], &["--fail-on", "new", "--hide", "known,fixed", "-n", "1"]].concat();
    let failed = program.run(&job).await;
    assert!(failed.code == Some(1) && failed.stderr.contains("1 new bug"), "{}", failed.stderr);
    program.ok(&["mark", "raft-2", fresh, "--status", "known", "--link", "https://tickets.example/7"]).await;
    program.ok(&job).await;
    assert!(program.ok(&compare).await.contains("https://tickets.example/7"));

    program.ok(&["mark", "raft-1", lost, "--status", "fixed"]).await;
    let failed = program.run(&job).await;
    assert!(failed.code == Some(1) && failed.stdout.contains("returned"), "{}", failed.stdout);

    program
        .fails(
            &["bugs", "raft-2", "--kinds", "crsh", "--fail-on", "new", "--against", "absent"],
            1,
            &["absent"],
        )
        .await;
    program.fails(&["rules", "raft-2", "--remove", "2"], 1, &["no rule 2"]).await;
    assert_eq!(program.json(&["rules", "raft-2", "--remove", "1"]).await, json!({"rules": []}));
}

#[tokio::test]
async fn every_kind_that_is_named_like_a_crash_counts_until_a_pruning_removes_it() {
    let world = World::start().await;
    let program = world.program();
    world.write("t.csv", campaign(&[("disk full", 2)]) + "x,root,panic,overflow\ny,root,failover,\n");
    for tree in ["raft-1", "raft-2"] {
        program.ok(&["import", tree, "t.csv"]).await;
    }
    let bugs = program.json(&["bugs", "raft-1", "-k@crash"]).await;
    assert_eq!((&bugs["total"], &bugs["kinds"]), (&json!(3), &json!(["crash", "panic"])));
    assert_eq!(program.json(&["bugs", "raft-1"]).await["total"], 2);
    assert_eq!(program.json(&["bugs", "raft-1", "--kinds", "@crash,failover"]).await["total"], 4);
    assert_eq!(world.http().get("raft-1/bugs").await["total"], 2);

    program
        .ok(&[
            "mark",
            "raft-1",
            bugs["bugs"][1]["signature"].as_str().unwrap(),
            "-k@crash",
            "--status",
            "fixed",
        ])
        .await;
    for (tree, returned) in [("raft-1", false), ("raft-2", true)] {
        assert_eq!(program.json(&["bugs", tree, "-k@crash"]).await["bugs"][1]["returned"], returned);
    }

    program.ok(&["close", "raft-1"]).await;
    program.ok(&["prune", "raft-1", "--keep", "crash", "--yes"]).await;
    for command in
        [&["bugs", "raft-1", "-k@crash"][..], &["bugs", "raft-2", "-k@crash", "--against", "raft-1"]]
    {
        let ended = program.run(command).await;
        assert!(ended.stdout.contains("disk full") && ended.stderr.contains("panic"), "{}", ended.stderr);
    }
    let gate = ["bugs", "raft-2", "-k@crash", "--against", "raft-1", "--fail-on", "new"];
    assert_eq!(program.run(&gate).await.code, Some(1));
    program
        .ok(&[
            "mark",
            "raft-2",
            bugs["bugs"][1]["signature"].as_str().unwrap(),
            "-k@crash",
            "--status",
            "known",
        ])
        .await;
    program.ok(&gate).await;
}

#[tokio::test]
async fn a_copy_of_a_fixed_bugs_crash_is_no_return_unless_its_tree_is_unknown() {
    let world = World::start().await;
    let program = world.program();
    world.write("1.csv", campaign(&[("lost write #", 2)]));
    program.ok(&["import", "raft-1", "1.csv"]).await;
    let bugs = program.json(&["bugs", "raft-1"]).await;
    program
        .ok(&["mark", "raft-1", bugs["bugs"][0]["signature"].as_str().unwrap(), "--status", "fixed"])
        .await;

    program.ok(&["copy-paths", "raft-1", "raft-copied", "c0"]).await;
    program.ok(&["export", "raft-1", "-o", "1.parquet"]).await;
    program.ok(&["import", "raft-imported", "1.parquet"]).await;
    program.ok(&["import", "raft-2", "1.csv"]).await;
    world.write("0.csv", "key,parent_key,kind,body\nquiet,,pass,\n");
    program.ok(&["import", "raft-0", "0.csv"]).await;
    program.ok(&["copy-paths", "raft-0", "raft-copied", "quiet"]).await;
    program.ok(&["drop", "raft-0", "--yes"]).await;
    program.ok(&["export", "raft-copied", "-o", "mixed.parquet"]).await;
    program.ok(&["import", "raft-mixed", "mixed.parquet"]).await;
    program.ok(&["drop", "raft-1", "--yes"]).await;
    program.ok(&["import", "raft-foreign", "1.parquet"]).await;
    for (tree, code) in
        [("raft-copied", 0), ("raft-mixed", 0), ("raft-imported", 0), ("raft-2", 1), ("raft-foreign", 1)]
    {
        assert_eq!(program.run(&["bugs", tree, "--fail-on", "new"]).await.code, Some(code), "{tree}");
    }

    // Nobody knows when its crashes ran, so a mark through it hides no other tree's.
    program
        .ok(&["mark", "raft-foreign", bugs["bugs"][0]["signature"].as_str().unwrap(), "--status", "fixed"])
        .await;
    // The same holds for a file with a tree's ids that does not name the tree.
    world.write("ids.csv", "depth,id,parent,key,kind,body\n0,4294967296,,c0,crash,lost write 7\n");
    program.ok(&["import", "raft-unnamed", "ids.csv"]).await;
    program
        .ok(&["mark", "raft-unnamed", bugs["bugs"][0]["signature"].as_str().unwrap(), "--status", "fixed"])
        .await;
    for (tree, code) in [("raft-foreign", 0), ("raft-unnamed", 0), ("raft-2", 1)] {
        assert_eq!(program.run(&["bugs", tree, "--fail-on", "new"]).await.code, Some(code), "{tree}");
    }
}

//! `rootline import` into a tree that has nodes: it adds what is new, and refuses what has changed.

use serde_json::{Value, json};

use crate::support::World;

const EDGES: &str = "key,parent_key,kind,body\n";
const EXPORT: &str = "depth,id,parent,key,kind,body\n";

async fn import(world: &World, file: &str, options: &[&str]) -> String {
    world.write("file", file);
    world.program().ok(&[&["import", "t", "file"], options].concat()).await
}

async fn assert_refused(world: &World, file: &str, options: &[&str], words: &[&str]) {
    let before = nodes(world).await;
    world.write("file", file);
    world.program().fails(&[&["import", "t", "file"], options].concat(), 1, words).await;
    assert_eq!(nodes(world).await, before);
}

async fn nodes(world: &World) -> Value {
    world.http().get("t").await["nodes"].take()
}

async fn keys_to(world: &World, key: &str) -> Value {
    let path = world.program().content("t", key).await;
    path.as_array().unwrap().iter().map(|node| node[0].clone()).collect()
}

#[tokio::test]
async fn a_file_that_has_grown_adds_its_new_nodes() {
    let world = World::start().await;
    let monday = format!("{EDGES}seed,,log,boot\nrun-1,seed,crash,full\n");
    let tuesday = format!("{monday}another seed,,,\nrun-2,seed,log,a\nrun-2,seed,pass,\nverdict,run-1,,\n");
    import(&world, &monday, &[]).await;
    let said = import(&world, &tuesday, &[]).await;
    assert_eq!(said, "Imported 3 nodes and 2 events into t, which already had the other 2 nodes.\n");
    for file in [monday, tuesday] {
        assert!(import(&world, &file, &[]).await.starts_with("Nothing to add"));
    }
    assert_eq!(nodes(&world).await, 5);
    assert_eq!(keys_to(&world, "verdict").await, json!(["seed", "run-1", "verdict"]));
}

#[tokio::test]
async fn a_parent_without_a_row_is_found_in_the_tree_as_it_would_be_in_the_file() {
    let world = World::start().await;
    import(&world, &format!("{EDGES}r,,fault,x\n7,r\n8.0,r\nseed,r\nseed 1,r\n0,r\n"), &[]).await;
    let cases: [(&str, &[&str], Option<&str>); 7] = [
        ("7", &[], Some("7")),
        ("7", &["--roots", "unlisted"], Some("7")),
        ("7.0", &[], Some("7")),
        ("8.0", &[], Some("8.0")),
        ("seed 1", &["--first-parent"], Some("seed 1")),
        ("seed|7", &["--first-parent", "--roots", "unlisted"], Some("seed")),
        ("0", &["--roots", "parent=0"], None),
    ];
    for (number, (cell, options, parent)) in cases.into_iter().enumerate() {
        let (key, leaf) = (format!("new-{number}"), format!("leaf-{number}"));
        let file = format!("{EDGES}{leaf},{key}\n{key},{cell}\n");
        assert!(import(&world, &file, options).await.starts_with("Imported 2 nodes"), "{cell}");
        assert!(import(&world, &file, options).await.starts_with("Nothing to add"), "{cell}");
        let path = parent.map_or(json!([key, leaf]), |parent| json!(["r", parent, key, leaf]));
        assert_eq!(keys_to(&world, &leaf).await, path);
    }
    assert_refused(&world, &format!("{EDGES}z,gone\n"), &[], &["\"gone\"", "the tree has no node"]).await;
    assert_refused(&world, &format!("{EDGES}z,seed 1|7\n"), &["--first-parent"], &["is a node too"]).await;
    // An export's parent is an id of another tree.
    assert_refused(&world, &format!("{EXPORT}1,9,7,z,,\n"), &[], &["\"7\"", "is missing"]).await;
}

#[tokio::test]
async fn a_key_whose_content_differs_is_refused_before_anything_is_sent() {
    let world = World::start().await;
    import(&world, &format!("{EDGES}r,,log,boot\na,r,crash,NA\nb,r\n"), &[]).await;
    for (rows, options, cause) in [
        ("r,,log,boot\na,r,crash,NA\n", &["--null", "NA"][..], r#""a" with other events"#),
        ("r,,log,other\na,r,crash,NA\n", &[], r#""r" with other events"#),
        ("a,r,crash,NA\na,r,log,later\n", &[], r#""a" with other events"#),
        ("a,b,crash,NA\n", &[], r#""a" with another parent"#),
        ("a,,crash,NA\n", &[], r#""a" with another parent"#),
        ("a,new,crash,NA\n", &[], r#""a" with another parent"#),
    ] {
        assert_refused(&world, &format!("{EDGES}new,\n{rows}"), options, &[cause]).await;
    }
}

#[tokio::test]
async fn a_saved_node_is_not_added_again_under_another_spelling_of_its_key() {
    let world = World::start().await;
    import(&world, &format!("{EDGES}r,\n12e3,r\n500,r\nb,r\nNA,r\n1.1,r\n"), &["--null", ""]).await;
    let row = |key: &str| format!("{{\"key\":{key},\"parent_key\":\"r\"}}\n");
    for (new, saved) in [("12.000e3", r#""12e3""#), (r#""5.0E2""#, r#""500""#), (r#""b ""#, r#""b""#)] {
        assert_refused(&world, &row(new), &[], &[saved]).await;
        assert!(import(&world, &(row(new) + &row(saved)), &[]).await.starts_with("Imported 1 node "));
    }
    assert_refused(&world, &format!("{EXPORT}0,1,,r,,\n1,2,1,NA,,\n"), &["--null", "NA"], &["\"NA\""]).await;
    let others = format!("{EDGES}5.00e2,r,log,other events\n50.0e1,b\n1.10,r\n5e2,r\n");
    assert!(import(&world, &others, &[]).await.starts_with("Imported 4 nodes"));
}

/// Earlier releases saved a file that had grown beside its first import.
#[tokio::test]
async fn a_tree_that_has_a_file_twice_gains_only_the_new_nodes() {
    let world = World::start().await;
    import(&world, &format!("{EXPORT}0,1,,r,,\n1,2,1,a,,\n0,3,,r,,\n1,4,3,a,,\n2,5,4,b,,\n"), &[]).await;
    assert!(
        import(&world, &format!("{EDGES}r,\na,r\nb,a\nc,a\n"), &[]).await.starts_with("Imported 1 node ")
    );
    assert_eq!(world.program().json(&["ancestor", "t", "b", "c"]).await["depth"], 1);
    assert_refused(&world, &format!("{EDGES}d,a\n"), &[], &["2 nodes of the tree have the key \"a\""]).await;
}

#[tokio::test]
async fn an_export_that_has_grown_adds_its_new_nodes_whatever_keys_they_have() {
    for key in ["", "same"] {
        let world = World::start().await;
        let file = |rows: &[(u32, &str, &str)]| {
            let row = |(id, parent, body): &(u32, &str, &str)| format!("0,{id},{parent},{key},log,{body}\n");
            format!("{EXPORT}{}", String::from_iter(rows.iter().map(row)))
        };
        import(&world, &file(&[(1, "", "r"), (2, "1", "twin"), (3, "2", "a")]), &[]).await;
        let renumbered = file(&[(9, "", "r"), (8, "9", "twin"), (7, "9", "twin"), (6, "7", "a")]);
        assert_refused(&world, &renumbered, &[], &["cannot be told apart"]).await;
        let grown = file(&[(1, "", "r"), (2, "1", "twin"), (3, "2", "a"), (4, "1", "twin"), (5, "4", "b")]);
        assert!(import(&world, &grown, &[]).await.starts_with("Imported 2 nodes"));
        assert!(import(&world, &grown, &[]).await.starts_with("Nothing to add"));
        let found = world.program().json(&["search", "t", "--regex", "^[ab]$"]).await;
        assert_ne!(found["nodes"][0]["parent"], found["nodes"][1]["parent"]);
        if !key.is_empty() {
            assert_refused(&world, &grown.replace(",b\n", ",c\n"), &[], &["\"same\" with other events"])
                .await;
        }
    }
}

#[tokio::test]
async fn nodes_without_keys_are_found_below_one_that_has_a_key() {
    let world = World::start().await;
    let rows = "0,1,,r,,\n1,2,1,,log,x\n2,3,2,z,,\n";
    import(&world, &format!("{EXPORT}{rows}"), &[]).await;
    assert!(import(&world, &format!("{EXPORT}{rows}2,4,2,,,\n"), &[]).await.starts_with("Imported 1 node "));
    assert!(
        import(&world, &format!("{EXPORT}0,1,,s,,\n1,2,1,,log,x\n"), &[]).await.starts_with("Imported 2")
    );
}

#[tokio::test]
async fn keys_of_any_length_are_looked_up_in_requests_that_fit() {
    let world = World::start().await;
    let row = |node| format!("{node:\u{1}>1024},\n");
    let file = format!("{EDGES}{}", String::from_iter((0..2000).map(row)));
    import(&world, &file, &[]).await;
    assert!(import(&world, &file, &[]).await.starts_with("Nothing to add"));
}

/// Whichever reading of a file comes first, the other adds nothing. Earlier releases read some files the first way.
#[tokio::test]
async fn another_reading_of_a_file_is_refused() {
    let world = World::start().await;
    let (tabs, bars) = (EDGES.replace(',', "\t"), EDGES.replace(',', "|"));
    let cases = [
        (format!("{EDGES}a,,log,\"C:\\\\src, 7\"\n"), ["--quoting double", "--quoting spark"]),
        (format!("{EDGES}a,,log,\"panic\\\nat main\"\n"), ["--quoting double", "--quoting spark"]),
        (format!("{EDGES}\"C:\\\\src, 7\",,log,x\n"), ["--quoting double", "--quoting spark"]),
        (format!("{bars}a||log|\"ready\"\n"), ["--quoting double", "--quoting none"]),
        (format!("{tabs}\"a\"\t\tlog\tx\n\"b\"\t\"a\"\tlog\tx\n"), ["--quoting double", "--quoting none"]),
        (format!("{tabs}\"5\"\" disk\"\t\tlog\tx\n"), ["--quoting double", "--quoting none"]),
        (format!("{tabs}C:\\\\a\\tb\t\tlog\tx\n"), ["--quoting postgres", "--quoting none"]),
        (format!("{tabs}a\t\tlog\t\"one\nb\ta\tlog\ttwo\"\n"), ["--quoting double", "--quoting none"]),
        (
            format!("{bars}a|\\N|log|x\\ny\n"),
            ["--null \\N --quoting double", "--null \\N --quoting postgres"],
        ),
        (format!("{EDGES}a,NA,NA,NA\n"), ["--null NA", "--null "]),
        (format!("{EXPORT}0,1,,a,log,NA\n"), ["--null NA", "--null "]),
        (
            "key,parent_key,kind,_time,time\na,,log,1,2\n".into(),
            ["--columns skip=_time,skip=time", "--columns skip=_time,time=time"],
        ),
    ];
    for (number, (file, [one, other])) in cases.into_iter().enumerate() {
        world.write("file", &file);
        for (order, options) in [[one, other], [other, one]].into_iter().enumerate() {
            let tree = format!("t{number}-{order}");
            let [first, second] = options
                .map(|said| Vec::from_iter(["import", &tree, "file"].into_iter().chain(said.split(' '))));
            world.program().ok(&first).await;
            let saved = world.http().get(&tree).await["nodes"].take();
            world.program().fails(&second, 1, &["has the key"]).await;
            assert!(world.program().ok(&first).await.starts_with("Nothing to add"), "{file}");
            assert_eq!(world.http().get(&tree).await["nodes"], saved, "{file}");
        }
    }
    let both = format!("{tabs}a\t\t\t\n\"a\"\t\t\t\n");
    import(&world, &both, &["--quoting", "none"]).await;
    assert!(import(&world, &both, &["--quoting", "none"]).await.starts_with("Nothing to add"));
}

#[tokio::test]
async fn imports_find_their_parents_and_their_saved_nodes_in_other_partitions() {
    let world = World::start().await;
    world.http().call("PUT", "t?partitions=8").await.assert_ok();
    let mut whole = format!("{EDGES}k0,,log,boot\n");
    import(&world, &whole, &[]).await;
    for number in 1..12 {
        let row = format!("k{number},k{},log,step\n", number - 1);
        whole += &row;
        let file = if number % 2 == 0 { whole.clone() } else { format!("{EDGES}{row}") };
        assert!(import(&world, &file, &[]).await.starts_with("Imported 1 node "));
    }
    let status = world.http().get("t/status").await;
    let used = status["partitions"].as_array().unwrap().iter().filter(|partition| partition["nodes"] != 0);
    assert!(used.count() > 1, "{status}");
    assert!(import(&world, &whole, &[]).await.starts_with("Nothing to add"));
    assert_refused(&world, &format!("{EDGES}k5,k3,log,step\n"), &[], &["with another parent"]).await;
    assert_eq!(keys_to(&world, "k11").await, Value::from_iter((0..12).map(|number| format!("k{number}"))));
}

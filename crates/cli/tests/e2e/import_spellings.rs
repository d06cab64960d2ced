//! `rootline import`: text as other programs write it. It is read right, or refused with the option that settles it.

use serde_json::json;

use crate::support::World;

const CSV: &str = "key,parent_key,kind,time,body\n";
const TSV: &str = "key\tparent_key\tkind\ttime\tbody\n";

#[tokio::test]
async fn what_has_one_meaning_needs_no_option() {
    let world = World::start().await;
    let program = world.program();
    let csv = |root: &str, parent: &str, time: &str| format!("{CSV}7,{root},up,{time},a\n8,{parent},,,\n");
    let mut files = Vec::from_iter(["NULL", "NA", "None", "nan", "\\N"].map(|null| csv(null, "7", "300000")));
    files.extend([
        csv("", "7.0", "3e+05"),
        csv("", "7.000000e+00", "3.00000E5"),
        format!(",{CSV}0,7,,up,300000,a\n1,8,7,,,\n"),
        format!(",{CSV}1,7,,up,300000,a\n,{CSV}1,8,7,,,\n"),
        r#"{"key": 7, "parent_key": NaN, "kind": "up", "time": 3e+5, "body": "a"}
           {"key": 8.0, "parent_key": 7.0, "kind": NaN, "time": NaN, "body": NaN}"#
            .into(),
        r#"{"key": 7, "parent_key": [], "events": [{"kind": "up", "time": 300000, "body": "a"}]}
           {"key": 8, "parent_key": [7], "events": []}"#
            .into(),
    ]);
    world.write("file", csv("", "7", "300000"));
    program.ok(&["import", "t", "file"]).await;
    assert_eq!(program.content("t", "8").await, json!([["7", [["up", 300_000, "a"]]], ["8", []]]));
    for file in files {
        world.write("file", &file);
        assert!(program.ok(&["import", "t", "file"]).await.starts_with("Nothing to add"), "{file}");
    }

    world.write("file", format!("{CSV}1,,none,,NULL\n1.0,1,,,\nNA,1.0,,,\nx,NA,,,\n"));
    program.ok(&["import", "words", "file"]).await;
    let as_written = json!([["1", [["none", null, "NULL"]]], ["1.0", []], ["NA", []], ["x", []]]);
    assert_eq!(program.content("words", "x").await, as_written);

    world.write(
        "file",
        r#"{"key": "NaN", "events": [{"kind": "k", "body": {"mean": NaN, "low": -Infinity}}]}"#,
    );
    program.ok(&["import", "python", "file"]).await;
    let body = r#"{"mean": NaN, "low": -Infinity}"#;
    assert_eq!(program.content("python", "NaN").await, json!([["NaN", [["k", null, body]]]]));
}

#[tokio::test]
async fn what_is_ambiguous_is_refused_with_the_option_that_settles_it() {
    let world = World::start().await;
    let program = world.program();
    let (csv, tsv) =
        (|rows: &str| format!("{CSV}{rows}"), |rows: &str| format!("{TSV}{}\n", rows.replace(',', "\t")));
    let event = |time: i64, body: &str| json!([["z", [["k", time, body]]]]);
    let pair = || json!([["a", []], ["z", []]]);
    let cases = [
        ("node,up\na,\nz,a\n".into(), "--columns key=node,parent_key=up", pair()),
        ("key,parent_key,kind,time,text\nz,,k,1,x\n".into(), "--columns body=text", event(1, "x")),
        ("key,parent_key,score\na,,1\nz,a,2\n".into(), "--columns skip=score", pair()),
        (
            r#"{"key":"z","events":[{"kind":"k","at":1,"body":"x"}]}"#.into(),
            "--columns time=at",
            event(1, "x"),
        ),
        ("key,parent_key,time,body\nz,,1,x\n".into(), "--kind k", event(1, "x")),
        (
            ",key,parent_key,kind,body\n1.5,z,,k,x\n".into(),
            "--columns time= --time-unit ms",
            event(1500, "x"),
        ),
        ("key,parent_key,Score (%)\na,,1\nz,a,2\n".into(), "--columns skip=score", pair()),
        (",key,parent_key\nfirst,a,\n2,z,a\n".into(), "--columns skip=", pair()),
        (csv("a,-1.0\nz,a\n"), "--roots parent=-1", pair()),
        (csv("a,a\nz,a\n"), "--roots self", pair()),
        (csv("y,a\nz,a\n"), "--roots unlisted", pair()),
        (csv("a,\nb,\nz,a b\n"), "--first-parent", pair()),
        (csv("a,\nb,\nz,a\nz,b\n"), "--first-parent", pair()),
        ("{\"key\":\"a\"}\n{\"key\":\"z\",\"parent_key\":[\"a\",\"b\"]}".into(), "--first-parent", pair()),
        (csv("z,,k,1970-01-01T00:01:00Z,x\n"), "--time-unit s", event(60, "x")),
        (csv("z,,k,1.25,x\n"), "--time-unit ms", event(1250, "x")),
        (csv("a,,NA,NA,NA\nz,a\n"), "--null NA", pair()),
        (format!(",{CSV}0,a,,NA,NA,NA\n1,z,a,,,\n"), "--null NA", pair()),
        (format!(",{CSV}0,a,,,,\n20,z,a,,,\n"), "--columns skip=", pair()),
        (format!(",{CSV}1,a,,,,\n1,z,a,,,\n"), "--columns skip=", pair()),
        (csv("z,,k,1.77236000012e+12,x\n"), "--exact-numbers", event(1_772_360_000_120, "x")),
        (
            r#"{"key":"z","kind":"k","time":1.2e7,"body":"x"}"#.into(),
            "--exact-numbers",
            event(12_000_000, "x"),
        ),
        (csv("z,NULL,k,1,NULL\n"), "--null ", event(1, "NULL")),
        (csv(r#"z,,k,1,"a \"b\" \\ c""#) + "\n", "--quoting spark", event(1, r#"a "b" \ c"#)),
        (tsv("z,,k,1,\"a\" b"), "--quoting none", event(1, "\"a\" b")),
        (tsv("z,,k,1,\"a\""), "--quoting none", event(1, "\"a\"")),
        (tsv("z,,k,1,\"a\""), "--quoting double", event(1, "a")),
        (tsv("y,,k,1,\"a\nz,,k,1,5\""), "--quoting none", event(1, "5\"")),
        (tsv(r"z,,k,1,C:\tmp"), "--quoting none", event(1, r"C:\tmp")),
        (tsv(r"z,\N,k,1,a\nb\\"), "--quoting postgres", event(1, "a\nb\\")),
        (tsv("a,\\N,\\N,\\N,\\N\nz,a"), r"--null \N", pair()),
    ];
    for (number, (file, option, expected)) in cases.into_iter().enumerate() {
        let tree = &format!("t{number}");
        world.write("file", &file);
        let option = Vec::from_iter(option.split(' '));
        program.fails(&["import", tree, "file"], 1, &[option[0]]).await;
        program.ok(&[&["import", tree, "file"], &option[..]].concat()).await;
        assert_eq!(program.content(tree, "z").await, expected, "{file}");
    }
}

#[tokio::test]
async fn numbers_that_lost_digits_are_refused() {
    let world = World::start().await;
    for file in [
        format!("{CSV}9007199254740993,\nx,9007199254740992.0\n"),
        format!("{CSV}1.23457E+14,\n1.23457E+14,\n"),
        format!("{CSV}x,,k,1.77236e+09,\n"),
        r#"{"key": 1.8014398509481984e+16}"#.into(),
    ] {
        world.write("file", file);
        world.program().fails(&["import", "t", "file"], 1, &["line", "lost digits"]).await;
    }
}

#[tokio::test]
async fn what_may_be_cut_rounded_or_misnamed_is_refused_and_its_sound_twin_is_not() {
    const PATH: &str = "depth,id,key,kind,time,body,body_base64";
    let world = World::start().await;
    let program = world.program();
    let siblings = |last: u8| {
        let (root, child) = ("2253278781595470000", "227129318010495000");
        format!("{PATH},parent\n0,{root},,,,,,\n1,{child}0,,k,,a,,{root}\n1,{child}{last},,k,,b,,{root}\n")
    };
    let line_end = |file: String| [file.clone(), file + "\n"];
    let rows = |rows: [&str; 2]| rows.map(|rows| format!("{CSV}{rows}\n"));
    let further = |name| format!("key,parent_key,kind,time,{name}\na,,k,1,2\n");
    let cases = [
        (line_end("key,parent_key,kind,body,time\na,,k,x".into()), "", "cut short"),
        (line_end(format!("{PATH},parent\n0,1,,,,,,\n1,2,,k,,x,,")), "", "cut short"),
        (line_end(format!("{PATH}\n0,1,,k,,,")), "", "cut short"),
        ([siblings(0), siblings(1)], "", "lost digits"),
        ([1, 0].map(|depth| format!("{PATH}\n0,7,,k,,a,\n{depth},7,,k,,b,\n")), "", "lost digits"),
        (rows(["z,seed 1", "z,seed 1\nseed 1,"]), "--roots unlisted --first-parent", "give that root a row"),
        (rows(["z,x y", "z,0c1f 77ab"]), "--roots unlisted --first-parent", "give that root a row"),
        (
            [further("Time"), further("Time").replace(",time,", ",body,")],
            "--columns skip=Time",
            "would be lost",
        ),
    ];
    for (number, ([doubtful, sound], options, cause)) in cases.into_iter().enumerate() {
        let tree = format!("t{number}");
        let command = Vec::from_iter(["import", &tree, "file"].into_iter().chain(options.split_whitespace()));
        world.write("file", doubtful);
        program.fails(&command, 1, &[cause]).await;
        world.write("file", sound);
        program.ok(&command).await;
    }

    world.write("file", further("_time"));
    program.ok(&["import", "both", "file", "--columns", "time=time,skip=_time"]).await;
    program.ok(&["import", "both", "file", "--columns", "skip=_time,time=time"]).await;
    assert_eq!(program.content("both", "a").await, json!([["a", [["k", 1, ""]]]]));
}

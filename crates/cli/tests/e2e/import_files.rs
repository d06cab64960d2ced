//! `rootline import`: files as people save them, and files that are wrong.

use std::io::Write;
use std::sync::Arc;

use arrow_array::{ArrayRef, BinaryArray, Float64Array, RecordBatch, StringArray};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use serde_json::{Value, json};

use crate::support::{Ended, PROGRAM, World, event};

const CSV: &str = "key,parent_key,kind,time,body
2,1,log,7,\"é, \"\"quoted\"\"\"
1,0,,,
0,,log,,boot
2,1,crash,-9,end
";

const JSON_LINES: &str = r#"{"key": "2", "parent_key": "1", "kind": "log", "time": 7, "body": "\u00e9, \"quoted\""}
{"key": "1", "parent_key": "0", "kind": "", "time": null, "body": ""}
{"key": "0", "parent_key": null, "kind": "log", "time": null, "body": "boot"}
{"key": "2", "parent_key": "1", "kind": "crash", "time": -9, "body": "end"}
"#;

/// As a data frame writes it: number columns with gaps have become floats.
fn parquet() -> Vec<u8> {
    let batch = RecordBatch::try_from_iter([
        ("key", Arc::new(StringArray::from(vec!["2", "1", "0", "2"])) as ArrayRef),
        ("parent_key", Arc::new(Float64Array::from(vec![Some(1.0), Some(0.0), None, Some(1.0)]))),
        ("kind", Arc::new(StringArray::from(vec![Some("log"), None, Some("log"), Some("crash")]))),
        ("time", Arc::new(Float64Array::from(vec![Some(7.0), None, None, Some(-9.0)]))),
        ("body", Arc::new(BinaryArray::from(vec!["é, \"quoted\"".as_bytes(), b"", b"boot", b"end"]))),
    ]);
    let (batch, properties) =
        (batch.unwrap(), WriterProperties::builder().set_compression(Compression::SNAPPY));
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn zstd(bytes: &[u8]) -> Vec<u8> {
    zstd::encode_all(bytes, 1).unwrap()
}

fn zstd_long(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.window_log(28).unwrap();
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn array() -> String {
    format!("[{}]", JSON_LINES.trim().replace('\n', ","))
}

#[tokio::test]
async fn an_array_keeps_every_digit() {
    let world = World::start().await;
    world.write(
        "file",
        r#"[{"key": 9007199254740993, "parent_key": null, "kind": "log", "time": 1799213642000000003}]"#,
    );
    world.program().ok(&["import", "t", "file"]).await;
    let node = json!(["9007199254740993", [["log", 1_799_213_642_000_000_003i64, ""]]]);
    assert_eq!(world.program().content("t", "9007199254740993").await, json!([node]));
}

#[tokio::test]
async fn every_spelling_of_a_file_is_the_same_tree() {
    let world = World::start().await;
    let program = world.program();
    world.write("clean", CSV);
    program.ok(&["import", "t", "clean"]).await;
    let path = program.json(&["path", "t", "--key", "2"]).await;
    let content = Value::from_iter(
        path["nodes"].as_array().unwrap().iter().map(|node| json!([node["key"], node["events"]])),
    );
    let last = [event("log", Some(7), "é, \"quoted\""), event("crash", Some(-9), "end")];
    assert_eq!(content, json!([["0", [event("log", None, "boot")]], ["1", []], ["2", last]]));

    let delimited = |delimiter| CSV.replace(',', delimiter).replace(&format!("é{delimiter}"), "é,");
    let (top, bottom) = CSV.split_at(CSV.find("0,,log").unwrap());
    let spellings: [(&str, Vec<u8>); 23] = [
        ("Windows", format!("\u{feff}{}", CSV.replace('\n', "\r\n")).into()),
        ("old Mac", CSV.replace('\n', "\r").into()),
        ("no last line end", CSV.trim_end().into()),
        ("semicolons", format!("sep=;\n{}", delimited(";")).into()),
        (
            "UTF-16 with tabs",
            format!("\u{feff}{}", delimited("\t")).encode_utf16().flat_map(u16::to_le_bytes).collect(),
        ),
        ("title and blank rows", format!("Run 7, \"Tuesday\n\n{top},,,,\n\n{bottom}\n \n").into()),
        ("other header spelling", CSV.replace("key,parent_key", "Key,Parent Key").into()),
        ("joined files", format!("{top}key,parent_key,kind,time,body\n{bottom}").into()),
        ("a data frame's numbers", CSV.replace(",7,", ",7.0,").replace(",,boot", ",NaN,boot").into()),
        ("short and long rows", CSV.replace("1,0,,,", "1,0").replace("boot", "boot,,").into()),
        ("a delimiter after each line", CSV.replace('\n', ",\n").into()),
        ("gzip in two members", [gzip(top.as_bytes()), gzip(bottom.as_bytes())].concat()),
        (
            "gzip with padding",
            [gzip(top.as_bytes()), vec![0; 7], gzip(bottom.as_bytes()), vec![0; 20_000]].concat(),
        ),
        ("JSON array", array().into()),
        (
            "indented JSON array",
            serde_json::to_vec_pretty(&serde_json::from_str::<Value>(&array()).unwrap()).unwrap(),
        ),
        ("zstd in two frames", [zstd(top.as_bytes()), zstd(bottom.as_bytes())].concat()),
        ("JSON Lines", JSON_LINES.into()),
        ("JSON Lines from Windows", format!("\u{feff}{}\r\n", JSON_LINES.replace('\n', "\r\n")).into()),
        (
            "JSON numbers",
            JSON_LINES.replace("\"2\"", "2").replace("\"1\"", "1.0").replace("-9", "\"-9\"").into(),
        ),
        (
            "JSON without nulls",
            JSON_LINES.replace(r#""parent_key": null, "#, "").replace(r#""time": null, "#, "").into(),
        ),
        ("base64", JSON_LINES.replace(r#""body": "end""#, r#""body_base64": "ZW5k""#).into()),
        ("Parquet", parquet()),
        ("Parquet in gzip", gzip(&parquet())),
    ];
    for (spelling, bytes) in spellings {
        world.write("file", bytes);
        let ended = program.run(&["import", "t", "file"]).await;
        assert_eq!(
            ended.stdout, "Nothing to add: t already has these 3 nodes and 3 events.\n",
            "{spelling}: {}",
            ended.stderr
        );
    }
    let mut piped = program.command(&["import", "t", "-"]);
    piped.stdin(std::fs::File::open(world.dir.path().join("file")).unwrap());
    assert!(Ended::of(&mut piped).await.stdout.starts_with("Nothing to add"));
}

#[tokio::test]
async fn what_is_wrong_is_named_and_nothing_is_imported() {
    let world = World::start().await;
    let program = world.program();
    let csv = |rows: &str| format!("{CSV}{rows}").into_bytes();
    let cut = |bytes: Vec<u8>| bytes[..bytes.len() - 9].to_vec();
    let cases: [(Vec<u8>, &[&str]); 30] = [
        (csv("x,y\ny,z\nz,y\n"), &[r#"cycle: "y" -> "z" -> "y""#]),
        (csv("x,x\n"), &[r#"cycle: "x" -> "x""#]),
        (csv("x,lost\n"), &["line 6", r#"parent "lost" of "x" is missing"#]),
        (csv("x,0,,1\n"), &["line 6", "--kind"]),
        (csv("1,2\n"), &["line 6", r#""1" has two parents: "0" on line 3, and "2""#]),
        (csv("0,2\n"), &["two parents: none on line 4"]),
        (csv(",0,log,1,x\n"), &["line 6", "key is empty"]),
        (csv("x,0,,1,text\n"), &["line 6", "no kind"]),
        (csv("x,0,\"a,b\",1,text\n"), &["line 6", "comma"]),
        (csv("x,0,log,1,\"a\r\nb\"\r\n\r\ny,0,log,1.78E+09,\"c\nd\"\n"), &["line 9", "1.78E+09"]),
        (csv("x,0,log,1,a, b\n"), &["line 6", "6 cells"]),
        (csv("x,0,log,1,a\nb\n"), &["line 7", "quotes"]),
        (csv("x,0,log,1,\"open\ny,0,log,2,b\n"), &["line 6", "never closed"]),
        ([csv("x,0,log,1,caf"), vec![0xe9]].concat(), &["line 6", "UTF-8"]),
        (csv(&format!("{},0\n", "k".repeat(1025))), &["line 6", "1024"]),
        (csv(&format!("x,0,{},1,b\n", "k".repeat(256))), &["line 6", "255"]),
        (csv(&format!("x,0,log,1,{}\n", "b".repeat((4 << 20) + 1))), &["line 6", "4194304"]),
        (csv(&"x,0,log,1,b\n".repeat(65_537)), &[r#""x" has over 65536 events"#]),
        (CSV.replace("parent_key", "parent").into(), &["no parent_key column"]),
        (JSON_LINES.replace("parent_key", "parent").into(), &["no parent_key column"]),
        (cut(JSON_LINES.into()), &["line 4", "JSON object"]),
        (array().trim_end_matches(']').into(), &["cut short after object 4"]),
        (array().repeat(2).into(), &["goes on after its list"]),
        (JSON_LINES.replace("boot", r"bo\udcfft").into(), &["line 3", "body_base64"]),
        (zstd_long(CSV.as_bytes()), &["--long"]),
        ([gzip(CSV.as_bytes()), b"\0\0more".into()].concat(), &["damaged"]),
        (cut(gzip(CSV.as_bytes())), &["cut short"]),
        (cut(zstd(CSV.as_bytes())), &["cut short"]),
        (cut(parquet()), &["cut short"]),
        (Vec::new(), &["empty"]),
    ];
    for (bytes, words) in cases {
        world.write("file", bytes);
        program.fails(&["import", "t", "file"], 1, &[words, &["nothing was imported"]].concat()).await;
    }
    program.fails(&["import", "t", "absent.csv"], 1, &["absent.csv"]).await;
    assert_eq!(program.ok(&["trees"]).await, "");
}

#[tokio::test]
async fn rows_at_the_limits_import() {
    let world = World::start().await;
    let (key, kind, body) = ("k".repeat(1024), "e".repeat(255), "b".repeat(4 << 20));
    let rows = format!("{key},0,{kind},1,{body}\n").repeat(3)
        + &format!("x,{key},log,1,b\n")
        + &"y,x,log,1,b\n".repeat(65_536);
    world.write("file", format!("{CSV}{rows}"));
    world.program().ok(&["import", "t", "file"]).await;
    let path = world.program().json(&["path", "t", "--key", "y"]).await;
    assert!(path["nodes"][1]["events"][2] == event(&kind, Some(1), &body));
    assert_eq!(path["nodes"][3]["events"].as_array().unwrap().len(), 65_536);
}

#[tokio::test]
async fn too_little_memory_is_a_refusal_and_no_abort() {
    let world = World::start().await;
    world.write("file", format!("{CSV}{}", format!("x,0,log,1,{}\n", "b".repeat(4 << 20)).repeat(15)));
    for kib in [100_000, 300_000] {
        let mut limited = tokio::process::Command::new("sh");
        limited.args(["-c", &format!("ulimit -d {kib}; exec \"$@\""), "sh", PROGRAM]);
        limited.args(["import", "t", "file", "--url", world.cluster.url()]).current_dir(&world.dir);
        let ended = Ended::of(&mut limited).await;
        assert!(ended.code == Some(1) && ended.stderr.contains("of memory"), "{kib}: {}", ended.stderr);
    }
}

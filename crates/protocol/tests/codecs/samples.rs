//! Seeded nodes, and checks that several tests share.

use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, StructArray};
use arrow_ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use rand::prelude::*;
use rootline_protocol::{Batch, Code, Event, Format, Payloads, Result, Rows, reply};

pub const FORMATS: [Format; 2] = [Format::Json, Format::Arrow];

fn payloads(random: &mut StdRng, nodes: usize) -> Payloads {
    let texts = ["log", "fault", "é\u{1f332}", "\"],{\\", "\n\0\u{1b}", "\\"];
    let bodies: [&[u8]; 5] = [b"", b"boot", b"\xff\0\xfe", b"\xc3", b"a longer line, with \"quotes\"}]"];
    let times = [None, Some(0), Some(-1), Some(i64::MIN), Some(i64::MAX)];
    let mut payloads = Payloads::default();
    for _ in 0..nodes {
        let key = *[None, None, Some(""), texts.choose(random).copied()].choose(random).unwrap();
        let events: Vec<_> = (0..random.random_range(0..4))
            .map(|_| Event {
                kind: texts.choose(random).filter(|kind| !kind.contains(',')).unwrap_or(&"log"),
                time: *times.choose(random).unwrap(),
                body: bodies.choose(random).unwrap(),
            })
            .collect();
        payloads.push(key, events);
    }
    payloads
}

pub fn batch(seed: u64, nodes: usize) -> Batch {
    let random = &mut StdRng::seed_from_u64(seed);
    Batch {
        first_id: *[0, 1 << 53, u64::MAX - nodes as u64].choose(random).unwrap(),
        parents: (0..nodes).map(|_| random.random_bool(0.8).then(|| random.random())).collect(),
        payloads: payloads(random, nodes),
    }
}

pub fn rows(seed: u64, nodes: usize) -> Rows {
    let random = &mut StdRng::seed_from_u64(seed);
    Rows {
        depths: (0..nodes).map(|_| random.random()).collect(),
        ids: (0..nodes).map(|_| random.random()).collect(),
        payloads: payloads(random, nodes),
        ..Rows::default()
    }
}

pub fn reply_of(format: Format, parts: &[Rows]) -> Vec<u8> {
    let parts: Vec<_> = parts.iter().map(|rows| reply::encode_part(format, rows)).collect();
    [&reply::opening(format)[..], &parts.join(&reply::separator(format)[..]), &reply::closing(format)]
        .concat()
}

pub fn joined(parts: &[Rows]) -> Rows {
    let mut all = Rows::default();
    for rows in parts {
        all.depths.extend(&rows.depths);
        all.ids.extend(&rows.ids);
        all.payloads.extend_from(&rows.payloads, 0..rows.len());
    }
    all
}

/// The streams that `fixtures/generate.py` wrote, by name.
pub fn foreign_streams() -> Vec<(String, Bytes)> {
    let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures")).unwrap();
    let mut paths: Vec<_> = folder.map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "arrows"));
    paths.sort();
    paths.iter().map(|path| (path.display().to_string(), std::fs::read(path).unwrap().into())).collect()
}

pub fn table(columns: Vec<(&str, ArrayRef)>) -> RecordBatch {
    RecordBatch::try_from_iter(columns).unwrap()
}

pub fn structs(fields: Vec<(&str, ArrayRef)>) -> ArrayRef {
    Arc::new(StructArray::from(table(fields)))
}

pub fn stream(batches: &[RecordBatch], options: IpcWriteOptions) -> Bytes {
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batches[0].schema(), options).unwrap();
    batches.iter().for_each(|batch| writer.write(batch).unwrap());
    writer.into_inner().unwrap().into()
}

#[track_caller]
pub fn assert_refused<T>(result: Result<T>, code: Code, naming: &str) {
    let Err(error) = result else { panic!("accepted, but expected an error naming {naming:?}") };
    assert!(error.code == code && error.message.contains(naming), "{error:?} should name {naming:?}");
}

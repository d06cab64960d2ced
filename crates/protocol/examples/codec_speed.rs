//! Times each codec on one thread: `cargo run --release -p rootline-protocol --example codec_speed`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::prelude::*;
use rootline_protocol::{Batch, Event, Format, Payloads, Rows, decode_batch, encode_batch, reply};

/// Log lines on 6 nodes in 10, which makes about 67 bytes of body a node.
fn payloads(nodes: usize, with_events: bool) -> Payloads {
    let line = b"INFO raft: node-## appended entry term=#### index=######## from leader node-## in ### us trace=################";
    let mut random = StdRng::seed_from_u64(1);
    let mut payloads = Payloads::default();
    for node in 0..nodes {
        let body = line.map(|byte| if byte == b'#' { random.random_range(b'0'..=b'9') } else { byte });
        let event = Event { kind: "log", time: Some(node as i64 * 1000), body: &body };
        payloads.push(None, (with_events && random.random_bool(0.6)).then_some(event));
    }
    payloads
}

/// Nanoseconds a node, in the fastest of five rounds.
fn time<T>(nodes: usize, run: impl Fn() -> T) -> f64 {
    let round = |_| {
        let (started, mut runs) = (Instant::now(), 0);
        while started.elapsed() < Duration::from_millis(60) {
            black_box(run());
            runs += 1;
        }
        started.elapsed().as_nanos() as f64 / (runs * nodes) as f64
    };
    (0..5).map(round).fold(f64::MAX, f64::min)
}

fn print_row(name: &str, nodes: usize, bytes: usize, encode: f64, decode: f64) {
    println!("{name:28} {nodes:6} {:10.1} {encode:10.0} {decode:10.0}", bytes as f64 / nodes as f64);
}

fn main() {
    println!("{:28}  nodes bytes/node  encode ns  decode ns", "");
    for format in [Format::Arrow, Format::Json] {
        for nodes in [94, 10_000] {
            let first_id = 1 << 52;
            let parents = (first_id - 1..).take(nodes).map(Some).collect();
            let batch = Batch { first_id, parents, payloads: payloads(nodes, true) };
            let body = Bytes::from(encode_batch(format, &batch));
            let encode = time(nodes, || encode_batch(format, &batch));
            let decode = time(nodes, || decode_batch(format, body.clone()).unwrap());
            print_row(&format!("{format:?} append"), nodes, body.len(), encode, decode);
        }
        for (name, with_events) in [("all events", true), ("no events", false)] {
            for nodes in [100, 1000, 30_000] {
                let (depths, ids) = ((0..).take(nodes).collect(), (1 << 52..).take(nodes).collect());
                let rows = Rows { depths, ids, payloads: payloads(nodes, with_events), ..Rows::default() };
                let part = reply::encode_part(format, &rows);
                let body =
                    Bytes::from([reply::opening(format), part.clone(), reply::closing(format)].concat());
                let encode = time(nodes, || reply::encode_part(format, &rows));
                let decode = time(nodes, || reply::decode(format, body.clone()).unwrap());
                print_row(&format!("{format:?} reply, {name}"), nodes, part.len(), encode, decode);
            }
        }
    }
}

//! Seeded mutations of valid input. A decoder may accept or refuse each, but not panic, and what it
//! accepts must be valid. `FUZZ_ROUNDS` sets the mutations for each sample.

use bytes::Bytes;
use rand::prelude::*;
use rootline_protocol::{Code, Error, Format, PathQuery, Result, SearchPage, SearchQuery};
use rootline_protocol::{decode_batch, decoded_size, encode_batch, reply};

use crate::samples::{FORMATS, batch, foreign_streams, joined, reply_of, rows};

const EDGES: [i64; 12] = [0, 1, -1, -2, 3, 7, 8, 255, 1 << 20, i32::MAX as i64, i64::MAX, i64::MIN];

fn mutated(sample: &[u8], random: &mut StdRng) -> Bytes {
    let mut bytes = sample.to_vec();
    for _ in 0..random.random_range(1..4) {
        let (at, other) = (random.random_range(0..bytes.len()), random.random_range(0..bytes.len()));
        match random.random_range(0..10) {
            0..3 => bytes[at] ^= 1 << random.random_range(0..8),
            3 => bytes[at] = random.random_range(0..32),
            4 => bytes[at] = bytes[other],
            5..9 => {
                let width = *[4, 8].choose(random).unwrap();
                let edge = EDGES.choose(random).unwrap().to_le_bytes();
                bytes[at / width * width..]
                    .iter_mut()
                    .zip(&edge[..width])
                    .for_each(|(byte, new)| *byte = *new);
            }
            _ if at < other => drop(bytes.drain(at..other)),
            _ => drop(bytes.splice(at..at, bytes[other..at].to_vec())),
        }
    }
    bytes.into()
}

fn fuzz(sample: &[u8], decode: impl Fn(Bytes) -> Result<()>) {
    let rounds = std::env::var("FUZZ_ROUNDS").map_or(20_000, |rounds| rounds.parse().unwrap());
    decode(Bytes::copy_from_slice(sample)).unwrap();
    let mut refused = 0;
    for seed in 0..rounds {
        let input = mutated(sample, &mut StdRng::seed_from_u64(seed));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| decode(input)));
        if let Err(error) = outcome.unwrap_or_else(|_| panic!("seed {seed} panicked")) {
            assert!(matches!(error.code, Code::BadRequest | Code::TooLarge), "seed {seed}: {error:?}");
            assert!(!error.message.contains(char::is_control), "seed {seed}: {error:?}");
            refused += 1;
        }
    }
    assert!(refused > rounds / 10, "the mutations hardly matter");
}

fn append(format: Format, body: Bytes) -> Result<()> {
    let size = decoded_size(format, &body);
    let batch = decode_batch(format, body)?;
    assert!(size.is_ok());
    assert_eq!(batch.validate(), Ok(()));
    Ok(())
}

#[test]
fn our_appends() {
    for format in FORMATS.into_iter().chain([Format::Compact]) {
        fuzz(&encode_batch(format, &batch(1, 6)), |body| append(format, body));
    }
}

#[test]
fn foreign_appends() {
    std::thread::scope(|scope| {
        for (name, stream) in foreign_streams() {
            let thread = std::thread::Builder::new().name(name);
            thread.spawn_scoped(scope, move || fuzz(&stream, |body| append(Format::Arrow, body))).unwrap();
        }
    });
}

#[test]
fn replies() {
    for format in FORMATS {
        fuzz(&reply_of(format, &[rows(1, 4), rows(2, 30)]), |body| {
            let mut decoder = reply::Decoder::new(format);
            let mut parts = body
                .chunks(100)
                .map(|chunk| decoder.push(body.slice_ref(chunk)))
                .collect::<Result<Vec<_>>>()?;
            parts.push(decoder.finish()?);
            assert_eq!(reply::decode(format, body), Ok(joined(&parts)), "chunks change nothing");
            Ok(())
        });
    }
}

#[test]
fn small_bodies_and_query_strings() {
    let page = SearchPage { rows: rows(1, 3), ..SearchPage::default() };
    fuzz(&page.to_json(), |body| SearchPage::from_json(&body).map(drop));
    fuzz(&Error::overloaded("m").to_json(), |body| {
        Error::from_json(&body).map(drop).ok_or(Code::BadRequest.error(""))
    });
    let path = b"kinds=a,%C3%A9&contains=%ff+&nodes=matching&from_depth=1&to_depth=2&last=3";
    fuzz(path, |query| PathQuery::parse(&String::from_utf8_lossy(&query)).map(drop));
    fuzz(b"kinds=&limit=10&cursor=c", |query| SearchQuery::parse(&String::from_utf8_lossy(&query)).map(drop));
}

//! Times reading one path, as python/benchmarks/speed.py does for the Python client:
//! `cargo run --release -p rootline-client --example path_speed -- URL TREE LEAF`.

use std::error::Error;
use std::time::Instant;

use rootline_client::Client;
use rootline_client::protocol::PathQuery;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [url, tree, leaf] = &arguments[..] else { return Err("give a URL, a tree and a leaf".into()) };
    let (client, leaf) = (Client::new(url)?, leaf.parse::<u64>()?);
    let uncached = client.clone().with_cache_bytes(0);
    let cases = [
        ("all events", "", &client),
        ("faults", "kinds=fault", &client),
        ("all events, no cache", "", &uncached),
        ("faults, no cache", "kinds=fault", &uncached),
    ];
    for ((name, query, client), call) in
        cases.into_iter().flat_map(|case| [(case, "path"), (case, "path_in_parts")])
    {
        let query = PathQuery::parse(query)?;
        let mut times = Vec::new();
        for _ in 0..11 {
            let started = Instant::now();
            match call {
                "path" => drop(client.path(tree, leaf, &query).await?),
                _ => drop(client.path_in_parts(tree, leaf, &query).await?),
            }
            times.push(started.elapsed());
        }
        times[1..].sort();
        println!(
            "{call}, {name}: first {:.1?}, then a median of {:.1?}",
            times[0],
            (times[5] + times[6]) / 2
        );
    }
    Ok(())
}

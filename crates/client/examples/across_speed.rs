//! Prints the median seconds that one question across a tree takes, for python/benchmarks/across.py:
//! `across_speed URL TREE QUESTION QUERY_STRING [NODE...]`.

use std::error::Error;
use std::time::Instant;

use rootline_client::Client;
use rootline_client::protocol::{
    ChildrenQuery, CountsQuery, Leaves, OutcomesQuery, PathQuery, PathsQuery, SearchQuery,
};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [url, tree, question, query, nodes @ ..] = &arguments[..] else {
        return Err("give a URL, a tree, a question, its query string and its nodes".into());
    };
    let nodes = nodes.iter().map(|node| node.parse()).collect::<Result<Vec<u64>, _>>()?;
    let (client, mut times) = (Client::new(url)?, Vec::new());
    for _ in 0..5 {
        let started = Instant::now();
        match (question.as_str(), &nodes[..]) {
            ("search", []) => drop(client.search(tree, &SearchQuery::parse(query)?).await?),
            ("counts", []) => drop(client.counts(tree, &CountsQuery::parse(query)?).await?),
            ("children", &[node]) => drop(client.children(tree, node, &ChildrenQuery::parse(query)?).await?),
            ("outcomes", &[node]) => drop(client.outcomes(tree, node, &OutcomesQuery::parse(query)?).await?),
            ("paths", _) => {
                let query = PathsQuery { leaves: Leaves::Ids(nodes.clone()), path: PathQuery::parse(query)? };
                client.paths(tree, &query).await?;
            }
            _ => return Err("the question or its number of nodes is wrong".into()),
        }
        times.push(started.elapsed());
    }
    times.sort();
    println!("{}", times[times.len() / 2].as_secs_f64());
    Ok(())
}
